"""What the fronts for Brian, NEST and PyNN share. Each makes a model of what a script asks for."""
