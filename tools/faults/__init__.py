"""Records what Ranvier's clients see while machines fail, and holds the record to the promises.

It knows only the command line and the documented store format. But for `campaign`, it needs only the
standard library.
"""
