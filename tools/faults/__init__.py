"""Records what Ranvier's clients see while machines fail, and holds the record to the promises.

It knows only the command line and the documented store format, and needs only the standard library.
"""
