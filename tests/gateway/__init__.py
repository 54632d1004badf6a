"""PostgreSQL connections that outlive their coordinator."""
