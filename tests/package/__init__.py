"""The Python package, against the real command."""
