"""The check on a whole deployment: an orchestrator, hosts, roots and run services, each on its own machine."""
