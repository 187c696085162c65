"""What `ranvier.nest` and `ranvier.pynn` share. Both note what a script asks for, and make a model of it."""
