//! Random populations whose neurons follow equations. No input that a random model has makes them diverge.

use proptest::collection::vec;
use proptest::option::weighted;
use proptest::prelude::*;
use proptest::sample::select;
use ranvier_equations::SolverMethod;
use serde_json::{Value as Json, json};

use super::{Spread, size, stimulus};

/// A model of the library, with the weight that moves its voltage by roughly 1 mV, a current that makes it fire,
/// a parameter that may be drawn with its range, and a second variable.
struct LibraryModel(&'static str, f64, f64, (&'static str, f64, f64), &'static str);

const LIBRARY_MODELS: [LibraryModel; 8] = [
    LibraryModel("iaf_cond_exp", 10.0, 400.0, ("V_th", -55.0, -57.0), "g_in"),
    LibraryModel("iaf_cond_alpha", 4.0, 400.0, ("tau_syn_in", 2.0, 4.0), "dg_ex"),
    LibraryModel("aeif_cond_exp", 10.0, 900.0, ("Delta_T", 2.0, 1.0), "I_spike"),
    LibraryModel("hh_cond_exp_traub", 0.5, 200.0, ("g_L", 10.0, 12.0), "I_Na"),
    LibraryModel("izhikevich", 1.0, 10.0, ("d", 8.0, 2.0), "U_m"),
    LibraryModel("gif_psc_exp", 50.0, 250.0, ("C_m", 80.0, 100.0), "rate"),
    LibraryModel("iaf_psc_exp_multisynapse", 200.0, 450.0, ("tau_m", 10.0, 20.0), "I_syn_2"),
    LibraryModel("own", 200.0, 450.0, ("tau", 10.0, 20.0), "drift"),
];

/// The entry `own` of `neuron_models`. It has noise of each kind, and is linear so that any method can solve it.
pub fn own_model() -> impl Strategy<Value = Json> {
    (select(&SolverMethod::NAMED), select(&["2*ms", "3*rand()", "I > 100"][..])).prop_map(
        |((method, _), refractory)| {
            json!({
                "equations": "dV_m/dt = drift + (I + I_e + I_stim)/250 + sigma*xi : mV (unless refractory)\n\
                    dI/dt = -I/2 + 20*xi_synapse : pA\ndrift = (-70 - V_m)/tau : mV/ms\nV_th : mV",
                "params": {"tau": 10, "sigma": 0.5, "I_e": 0, "alpha": 0.5, "tau_rise_NMDA": 1, "tau_decay_NMDA": 20},
                "method": method, "refractory": refractory,
                "receptors": {"current": "I += weight", "jump": "V_m += weight/200", "saturating": "I += weight"},
                "nmda_receptor": "saturating", "requires": "alpha > 0\ntau_rise_NMDA < tau_decay_NMDA",
                "update": "V_th += dt*(-55 + sin(t) - V_th)/5", "threshold": "V_m > V_th + randn()",
                "reset": "V_m = -70; V_th += 1", "initial": "V_th = -55 + rand(); V_m = V_th - 10*rand()",
            })
        },
    )
}

pub fn weight_per_mv(model: &str) -> Option<f64> {
    LIBRARY_MODELS.iter().find(|kind| kind.0 == model).map(|kind| kind.1)
}

/// Gives a projection or a drive one of the receptors of its target's `model`, if it has to choose.
pub fn choose_receptor(table: &mut Json, model: &str, second: bool) {
    if matches!(model, "own" | "iaf_psc_exp_multisynapse") {
        table["receptor"] = json!(1 + u8::from(second));
    }
}

pub fn neurons(dt: f64) -> impl Strategy<Value = Json> {
    (0..LIBRARY_MODELS.len()).prop_flat_map(move |kind| {
        let LibraryModel(model, per_mv, i_e, (parameter, near, far), variable) = LIBRARY_MODELS[kind];
        let drive = (stimulus::drive(dt, -0.1 * per_mv..0.3 * per_mv), any::<bool>()).prop_map(
            move |(mut drive, second)| {
                choose_receptor(&mut drive, model, second);
                drive
            },
        );
        // Currents that suit the others are far too strong for izhikevich.
        let currents = vec(stimulus::current(dt), if model == "izhikevich" { 0..1 } else { 0..3 });
        let spreads = (Spread::of_neurons(), Spread::seldom(), weighted(0.7, Spread::of_neurons()));
        (size(), spreads, vec(drive, 0..3), currents, weighted(0.5, 1..12)).prop_map(move |parts| {
            let (size, (own, steady, initial), drives, currents, interval) = parts;
            let mut population = json!({"size": size.min(400), "model": model, "initial": {},
                "params": {parameter: own.between(near, far), "I_e": steady.between(i_e, 0.7 * i_e)},
                "poisson": drives, "currents": currents});
            match model {
                "aeif_cond_exp" => population["params"]["t_ref"] = json!(1),
                "izhikevich" => population["params"]["V_min"] = json!(-90),
                "iaf_psc_exp_multisynapse" => {
                    population["params"]["tau_syn"] = json!([2, own.between(1.0, 5.0)])
                }
                _ => {}
            }
            if let Some(spread) = initial {
                population["initial"]["V_m"] = spread.between(-58.0, -70.0);
            }
            if let Some(steps) = interval {
                let seldom = json!({"neurons": 70, "interval": f64::from(steps) * dt});
                population["record"] = json!({"V_m": {"neurons": 2}, variable: seldom});
            }
            population
        })
    })
}
