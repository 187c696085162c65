nav:
  - Start: [index.md, tutorial.md, gallery.md, from-nest.md, from-brian.md, pynn.md, limits.md]
  - Models: [neuron-models.md, equations.md, space.md, plasticity.md, synapses.md, coupling.md, short-term.md, sonata.md]
  - Runs: [changes.md, closed-loops.md, sweeps.md, runs.md, clusters.md, results.md, statistics.md, signals.md]
  - Speed: [performance.md, scaling.md, real-machines.md]
  - Look up: [python.md, model-format.md, command-line.md]
  - Go deeper: [validation.md, guarantees.md, known-issues.md, "*.md"]
