# Distances between Ranvier's distributions and NEST's

These are the Kolmogorov-Smirnov distances for the models of [the validation](../../docs/validation.md#whole-models), as means over all pairs of seeds. `make validate` writes them.
Each cell has the distance between Ranvier and NEST, and in brackets that between NEST's own seeds.

A neuron's CV of ISI (the coefficient of variation of its intervals) counts if it fired three times. Correlations
are Pearson's, of counts in 2 ms bins, for all pairs among the first 200 neurons of a population that fired.

## `microcircuit`

<!-- begin microcircuit -->
|  | rate (Hz) | CV of ISI | correlation |
| --- | --: | --: | --: |
| L23E | 0.016 (0.010) | 0.014 (0.011) | 0.036 (0.036) |
| L23I | 0.013 (0.011) | 0.016 (0.016) | 0.050 (0.039) |
| L4E | 0.006 (0.007) | 0.007 (0.008) | 0.057 (0.033) |
| L4I | 0.009 (0.011) | 0.020 (0.016) | 0.046 (0.053) |
| L5E | 0.020 (0.020) | 0.013 (0.016) | 0.031 (0.018) |
| L5I | 0.030 (0.030) | 0.034 (0.033) | 0.018 (0.024) |
| L6E | 0.012 (0.015) | 0.016 (0.015) | 0.059 (0.089) |
| L6I | 0.014 (0.015) | 0.024 (0.028) | 0.024 (0.020) |
<!-- end microcircuit -->

## `halvard-small`

<!-- begin halvard-small -->
|  | rate (Hz) | CV of ISI | correlation |
| --- | --: | --: | --: |
| A07/E | 0.016 (0.018) | 0.021 (0.025) | 0.008 (0.007) |
| A07/I | 0.037 (0.055) | 0.042 (0.041) | 0.008 (0.012) |
| other E | 0.006 (0.003) | 0.004 (0.007) | 0.014 (0.018) |
| other I | 0.004 (0.003) | 0.012 (0.017) | 0.013 (0.008) |
<!-- end halvard-small -->

## `coba`

<!-- begin coba -->
|  | rate (Hz) | CV of ISI | correlation |
| --- | --: | --: | --: |
| E | 0.046 (0.051) | 0.054 (0.060) | 0.030 (0.029) |
| I | 0.052 (0.058) | 0.075 (0.079) | 0.030 (0.029) |
<!-- end coba -->

## `cobahh`

<!-- begin cobahh -->
|  | rate (Hz) | CV of ISI | correlation |
| --- | --: | --: | --: |
| E | 0.047 (0.053) | 0.049 (0.049) | 0.027 (0.025) |
| I | 0.057 (0.070) | 0.072 (0.075) | 0.023 (0.020) |
<!-- end cobahh -->

## `adex`

<!-- begin adex -->
|  | rate (Hz) | CV of ISI | correlation |
| --- | --: | --: | --: |
| E | 0.022 (0.014) | 0.022 (0.020) | 0.061 (0.058) |
| I | 0.024 (0.023) | 0.030 (0.028) | 0.039 (0.033) |
<!-- end adex -->
