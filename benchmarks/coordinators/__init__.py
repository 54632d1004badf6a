"""What several coordinators give and cost: a takeover's delay, more queries, and a journal."""
