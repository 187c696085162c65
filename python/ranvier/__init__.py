"""Ranvier simulates very large spiking networks, on one machine or many."""
