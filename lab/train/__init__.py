"""Fits the weights of version 5 of the rule. README.md says how."""
