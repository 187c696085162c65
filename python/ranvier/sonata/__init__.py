"""Reads circuits of point neurons in the SONATA format, as BMTK writes them and PointNet runs them in NEST.

It needs `pip install h5py pandas`.
"""

from ranvier.sonata._circuit import Circuit, WeightFunction, load

__all__ = ["Circuit", "WeightFunction", "load"]
