"""Tests at full scale, against an orchestrator whose hosts are separate machines."""
