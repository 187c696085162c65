//! Quantiles, against SciPy's.

use proptest::prelude::*;
use ranvier_model::{Distribution, Family, Value};

const INF: f64 = f64::INFINITY;

fn normal(mean: f64, std: f64, min: f64, max: f64) -> Value {
    Value::Drawn(Distribution { bounds: [min, max], ..Distribution::of(Family::Normal { mean, std }) })
}

fn lognormal(min: f64, max: f64, negative: bool) -> Value {
    let family = Family::Lognormal { mean: 1.0, std: 0.5 };
    Value::Drawn(Distribution { bounds: [min, max], negative, ..Distribution::of(family) })
}

fn gamma(shape: f64, min: f64, max: f64) -> Value {
    Value::Drawn(Distribution { bounds: [min, max], ..Distribution::of(Family::Gamma { shape, scale: 2.0 }) })
}

#[test]
fn quantiles_match_scipy() {
    let table = [
        (Value::uniform(-1.0, 3.0), 0.75, 2.0),
        (normal(0.0, 1.0, -INF, INF), 0.975, 1.959963984540054),
        (normal(0.0, 1.0, -INF, INF), 1e-09, -5.9978070150076865),
        (normal(1.5, 0.75, 0.05, INF), 0.01, 0.15379470139812446),
        (normal(1.5, 0.75, 0.05, INF), 0.5, 1.5250059688281328),
        (normal(-351.0, 35.0, -INF, -300.0), 0.999, -300.2340993755779),
        (normal(0.0, 1.0, 7.0, INF), 0.5, 7.096472655647234),
        (normal(0.0, 1.0, -7.5, -7.0), 0.25, -7.1818448147013),
        (lognormal(-INF, INF, false), 0.9, 5.159170355622592),
        (lognormal(2.0, 5.0, false), 0.3, 2.5700734525072466),
        (lognormal(-5.0, -2.0, true), 0.1, -4.351595640421014),
        (gamma(1.0, -INF, INF), 0.5, 1.386294361119891),
        (gamma(0.05, -INF, INF), 0.3, 4.0757943774653466e-11),
        (gamma(0.5, -INF, INF), 1e-09, 1.5707963267948974e-18),
        (gamma(2.5, -INF, INF), 0.9999999990686774, 50.843064267005744),
        (gamma(10000.0, -INF, INF), 0.01, 19537.673713393182),
        (gamma(3.0, 60.0, INF), 0.5, 61.48059824914925),
        (gamma(3.0, 1.0, 2.0), 0.75, 1.8116919140113434),
    ];
    for (value, p, expected) in table {
        let found = value.quantile(p);
        assert!((found / expected - 1.0).abs() < 1e-12, "{value} at {p} is {found}, not {expected}");
    }
}

proptest! {
    #[test]
    fn a_gamma_quantile_inverts_its_distribution(log_shape in -2.9..9.2f64, cut in 0.0..1.0, p in 1e-9..1.0) {
        let value = gamma(log_shape.exp(), -INF, INF);
        for value in [value, value.above(value.quantile(cut))] {
            prop_assert!((value.cdf(value.quantile(p)) - p).abs() < 1e-7, "{value}");
        }
    }

    #[test]
    fn quantiles_rise_and_stay_in_bounds(min in -8.0..8.0, width in 0.01..20.0, p in 0.0..0.999) {
        let value = normal(0.0, 1.0, min, min + width);
        let (least, greatest) = value.extremes();
        let rising = [min, least, value.quantile(p), value.quantile(p + 0.001), greatest, min + width];
        prop_assert!(rising.is_sorted(), "{rising:?}");
    }
}
