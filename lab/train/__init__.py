"""Fits the weights of the rule. README.md says how."""
