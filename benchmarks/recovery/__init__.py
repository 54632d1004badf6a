"""What slow, stalled and lost workers cost a query, and what the engine's own false alarms do."""
