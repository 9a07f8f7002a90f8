"""Runs the product, watches it from outside, checks its outputs and prints the table."""
