"""The real PostgreSQL clients, each doing what its users do."""
