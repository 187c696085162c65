//! The exact solution of one step of a neuron's linear equations (Rotter and Diesmann 1999).

use ranvier_model::{IafParams, Network};

/// `T` is a number, or one for each of several neurons.
#[derive(Clone, Copy)]
pub struct Propagators<T = f64> {
    /// What a step adds to make up for the leak of the resting potential. A neuron at rest stays there to the last bit.
    pub to_rest_mv: T,
    pub threshold_mv: T,
    pub reset_mv: T,
    pub floor_mv: T,
    pub refractory_steps: T,
    /// What is left of the voltage after a step.
    pub leak: T,
    /// What a steady current adds in a step.
    pub mv_per_pa: T,
    pub steady_pa: T,
    /// Excitatory, then inhibitory.
    pub synapses: [Synaptic<T>; 2],
}

#[derive(Clone, Copy)]
pub struct Synaptic<T> {
    /// What is left of the current after a step.
    pub decay: T,
    pub mv_per_pa: T,
    /// For alpha currents: the slope that makes a weight the peak, and what a slope adds in a step.
    pub slope_per_pa: T,
    pub pa_per_slope: T,
    pub mv_per_slope: T,
}

impl<T> Propagators<T> {
    /// Makes each field with `make`, which is given a way to find that field in other propagators.
    #[inline(always)]
    pub fn from_fields<U>(make: impl Fn(fn(&Propagators<U>) -> &U) -> T) -> Self {
        macro_rules! synaptic {
            ($nth:literal) => {
                Synaptic {
                    decay: make(|it| &it.synapses[$nth].decay),
                    mv_per_pa: make(|it| &it.synapses[$nth].mv_per_pa),
                    slope_per_pa: make(|it| &it.synapses[$nth].slope_per_pa),
                    pa_per_slope: make(|it| &it.synapses[$nth].pa_per_slope),
                    mv_per_slope: make(|it| &it.synapses[$nth].mv_per_slope),
                }
            };
        }
        Self {
            to_rest_mv: make(|it| &it.to_rest_mv),
            threshold_mv: make(|it| &it.threshold_mv),
            reset_mv: make(|it| &it.reset_mv),
            floor_mv: make(|it| &it.floor_mv),
            refractory_steps: make(|it| &it.refractory_steps),
            leak: make(|it| &it.leak),
            mv_per_pa: make(|it| &it.mv_per_pa),
            steady_pa: make(|it| &it.steady_pa),
            synapses: [synaptic!(0), synaptic!(1)],
        }
    }
}

impl Propagators {
    pub fn new(network: &Network, params: &IafParams<f64>) -> Self {
        let (dt, tau_m) = (network.dt_ms, params.tau_m_ms);
        let leak = libm::exp(-dt / tau_m);
        let synaptic = |tau: f64| {
            let decay = libm::exp(-dt / tau);
            let (mean, moment) = integrals(leak, decay, dt / tau_m - dt / tau);
            Synaptic {
                decay,
                mv_per_pa: dt / params.c_m_pf * mean,
                slope_per_pa: std::f64::consts::E / tau,
                pa_per_slope: dt * decay,
                mv_per_slope: dt * dt / params.c_m_pf * moment,
            }
        };
        let (mv_per_pa, synapses) = (
            -tau_m / params.c_m_pf * libm::expm1(-dt / tau_m),
            [params.tau_syn_ex_ms, params.tau_syn_in_ms].map(synaptic),
        );
        Self::with_decays(network, params, leak, mv_per_pa, synapses)
    }

    /// The same, but far sooner if the capacitance and the time constants are those of a `neighbour`.
    pub fn beside(
        network: &Network,
        params: &IafParams<f64>,
        neighbour: Option<&(IafParams<f64>, Self)>,
    ) -> Self {
        let decisive = |it: &IafParams<f64>| [it.c_m_pf, it.tau_m_ms, it.tau_syn_ex_ms, it.tau_syn_in_ms];
        match neighbour.filter(|(theirs, _)| decisive(theirs) == decisive(params)) {
            Some((_, known)) => {
                Self::with_decays(network, params, known.leak, known.mv_per_pa, known.synapses)
            }
            None => Self::new(network, params),
        }
    }

    fn with_decays(
        network: &Network,
        params: &IafParams<f64>,
        leak: f64,
        mv_per_pa: f64,
        synapses: [Synaptic<f64>; 2],
    ) -> Self {
        Self {
            to_rest_mv: params.e_l_mv.mul_add(-leak, params.e_l_mv),
            threshold_mv: params.v_th_mv,
            reset_mv: params.v_reset_mv,
            floor_mv: params.v_min_mv,
            refractory_steps: network.ceil_to_steps(params.t_ref_ms).into(),
            leak,
            mv_per_pa,
            steady_pa: params.i_e_pa,
            synapses,
        }
    }
}

/// The integrals of `f(u)` and of `u f(u)` over 0..1, where `f` grows at the rate `x` from `start` to `end`.
/// The closed forms divide by zero when the two time constants meet, so near there a series takes over.
fn integrals(start: f64, end: f64, x: f64) -> (f64, f64) {
    if x.abs() > 0.5 {
        let mean = (end - start) / x;
        return (mean, (end - mean) / x);
    }
    let (mut term, mut mean, mut moment) = (start, 0.0, 0.0);
    for order in 1..18 {
        mean += term / f64::from(order);
        moment += term / f64::from(order + 1);
        term *= x / f64::from(order);
    }
    (mean, moment)
}
