"""Simulated worlds and colluders that are kept for judging scoring rules. See README.md."""
