"""The tests and the tools import the scripts among the examples."""
