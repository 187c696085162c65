//! Each mistake gets its line and its fix.

use expect_test::expect_file;
use ranvier_equations::{Definition, SolverMethod};

use crate::{compile, equations};

const LEAKY: &str = "dv/dt = -v/tau : mV\nI = 2*v : pA\ng[k] : nS\nC : pF (constant)\nall : 1 (shared)";

fn definition(part: &str, text: &str) -> Definition {
    let mut definition = Definition { threshold: "v > 1".into(), ..equations(LEAKY) };
    let field = match part {
        "threshold" => &mut definition.threshold,
        "reset" => &mut definition.reset,
        "tolerance" => &mut definition.tolerance,
        "requires" => &mut definition.requires,
        "receptor" => return Definition { receptors: vec![("ex".into(), text.into())], ..definition },
        _ => {
            let method = SolverMethod::NAMED.iter().find(|(name, _)| *name == part).map(|named| named.1);
            return Definition { method: method.unwrap_or_default(), ..equations(text) };
        }
    };
    *field = text.into();
    definition
}

#[test]
fn mistakes_are_explained() {
    let deep = format!("x = {}1{} : 1", "(".repeat(300), ")".repeat(300));
    let cases = [
        ("equations", "dv/dt = -v/tau : mV\n\n  dw/dt = -w/tua : pA  # slow"),
        ("equations", "dv/dt = (E_rest - v)/tau : mV"),
        ("equations", "dv/dt = -v/tau\ndw/dt = 1 : pA"),
        ("equations", "dv/dt = -v/tau"),
        ("equations", "dv/dt = (1 - v/tau : mV\nw : 1"),
        ("equations", "dv/dt = 1 - v)/tau : mV"),
        ("equations", "dv/dt = 2 v : mV"),
        ("equations", "dv/dt = 2(1 - v) : mV"),
        ("equations", "dv/dt = -v/10ms : mV"),
        ("equations", "dv/dt = v^2 : mV"),
        ("equations", "dv/dt = v * : mV"),
        ("equations", "v' = -v : mV"),
        ("equations", "v/dt = -v : mV"),
        ("equations", "dv/dt = -v : 2*mV"),
        ("equations", "dv/dt = -v : volts"),
        ("equations", "dv/dt = -v : mV (unless refactory)"),
        ("equations", "I = 1 : pA (unless refractory)"),
        ("equations", "dv/dt = 1 : mV (constant)"),
        ("equations", "x : 1 (linked)"),
        ("equations", "dn/dt = 1 : integer"),
        ("equations", "x = 2*v : 1 (shared)\nv : mV"),
        ("equations", "dx/dt = xi : 1 (shared)\ndy/dt = xi : 1"),
        ("equations", "tau = 1 : ms"),
        ("equations", "t : ms"),
        ("equations", "a = b : 1\nb = a + 1 : 1"),
        ("equations", "x = epx(1) : 1"),
        ("equations", "x = clip(1, 2) : 1"),
        ("equations", "x = weight : 1"),
        ("equations", "x = lastspike : 1"),
        ("equations", "x = E : 1"),
        ("equations", "x = E[k] : 1"),
        ("equations", "x = E[1] : 1"),
        ("equations", "x = tau[k] : 1"),
        ("equations", "x[j] : 1"),
        ("equations", "x[k] = sum(E[k]) : 1"),
        ("equations", "x[k] : 1\nx_2 : 1"),
        ("equations", "dv/dt = \u{2212}v/tau : mV"),
        ("equations", "dv/dt = 1e\u{2013}3 : mV"),
        ("equations", "dv/dt = v² : mV"),
        ("equations", "dv/dt = -v/τ : mV"),
        ("equations", "dv/dt = \u{200b}-v : mV"),
        ("equations", "dv/dt = v @ v : mV"),
        ("equations", "x = poisson(1) : 1"),
        ("equations", "x : tesla"),
        ("equations", &deep),
        ("exact", "dv/dt = -g*v : mV\ndg/dt = -g : nS"),
        ("exact", "dv/dt = sin(t) - v : mV"),
        ("exponential_euler", "dv/dt = v*v : mV"),
        ("threshold", "v"),
        ("threshold", "v = 1"),
        ("threshold", "0 < v < 1"),
        ("threshold", "v > 1 && v < 2"),
        ("reset", "v = 0\nw += 1"),
        ("reset", "I = 0"),
        ("reset", "C = 0"),
        ("reset", "all = 0"),
        ("reset", "tau *= 2"),
        ("reset", "v == 0"),
        ("reset", "v = 1 if v > 2"),
        ("receptor", "w += weight"),
        ("tolerance", "0"),
        ("requires", "i > 0"),
        ("requires", "tau > 0\nv > 0"),
    ];
    let explain = |&(part, text): &(&str, &str)| {
        let error =
            compile(&definition(part, text), &[("tau", &[10.0]), ("E[k]", &[0.0, -80.0])]).expect_err(text);
        format!("{:?}: {}\n", error.part, error.to_string().replace(&deep, "..."))
    };
    expect_file!["errors.txt"].assert_eq(&cases.iter().map(explain).collect::<String>());
}
