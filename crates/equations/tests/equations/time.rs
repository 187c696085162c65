//! Times on the grid are exact, although their binary numbers are not.

use ranvier_equations::Definition;

use crate::{Neuron, equations};

const STEPS: u32 = 500;

/// The steps at whose end a `condition` holds.
fn steps_when(condition: &str) -> Vec<u32> {
    Neuron::new(&Definition { threshold: condition.into(), ..equations("v : 1") }, &[]).run(STEPS)
}

fn steps_that(holds: impl Fn(u32) -> bool) -> Vec<u32> {
    (1..=STEPS).filter(|&step| holds(step)).collect()
}

#[test]
fn a_time_on_the_grid_is_reached_in_its_own_step() {
    for own in 1..100 {
        let ms = f64::from(own) / 10.0;
        for (time, given) in
            [("t", format!("{ms}*ms")), ("t/second", format!("{ms}e-3")), ("t - 1*ms", format!("{ms} - 1"))]
        {
            assert_eq!(steps_when(&format!("{time} > {given}")), steps_that(|step| step > own), "{given}");
            assert_eq!(steps_when(&format!("{time} >= {given}")), steps_that(|step| step >= own), "{given}");
            assert_eq!(steps_when(&format!("{time} < {given}")), steps_that(|step| step < own), "{given}");
            assert_eq!(steps_when(&format!("{time} <= {given}")), steps_that(|step| step <= own), "{given}");
            assert_eq!(steps_when(&format!("{time} == {given}")), [own]);
            assert_eq!(steps_when(&format!("{time} != {given}")), steps_that(|step| step != own), "{given}");
            assert_eq!(steps_when(&format!("sign({time} - ({given})) == 0")), [own]);
        }
    }
    assert_eq!(steps_when("t >= 0.700001*ms")[0], 8);
    assert_eq!(steps_when("t > 0.699999*ms")[0], 7);
}

#[test]
fn periods_on_the_grid_have_their_number_of_steps() {
    for period in [3, 7, 10, 11, 25] {
        let ms = f64::from(period) / 10.0;
        assert_eq!(steps_when(&format!("t % {ms} == 0")), steps_that(|step| step % period == 0));
        assert_eq!(steps_when(&format!("t % {ms} < 0.2")), steps_that(|step| step % period < 2));
        assert_eq!(steps_when(&format!("t % {ms} <= 0.2")), steps_that(|step| step % period <= 2));
        for whole in ["t // T", "int(t/T)", "floor(t/T)", "-ceil(-t/T)", "-int(-t/T)"] {
            let is_even = format!("({}) % 2 == 0", whole.replace('T', &ms.to_string()));
            assert_eq!(steps_when(&is_even), steps_that(|step| step / period % 2 == 0), "{is_even}");
        }
    }
    assert_eq!(steps_when("int(t/dt) % 2 == 0"), steps_that(|step| step % 2 == 0));
}

#[test]
fn so_has_the_time_since_a_spike() {
    let definition = Definition {
        threshold: "since >= 0.7*ms".into(),
        reset: "last = t".into(),
        ..equations("last : ms\nsince = t - last : ms")
    };
    assert_eq!(Neuron::new(&definition, &[]).run(STEPS), steps_that(|step| step % 7 == 0));
}

#[test]
fn a_clipped_ramp_has_its_bounds_however_steep_it_is() {
    for (start, rise) in [(0.25, 0.0), (0.25, 1e-12), (0.3, 1e-12), (0.2, 1e-12), (0.3, 1e-3)] {
        let line = format!("(t - {start}*ms)/({rise:e}*ms)");
        let has_risen = |step| f64::from(step) / 10.0 > start;
        for ramp in [format!("clip({line}, 0, 1)"), format!("max(0, min({line}, 1))")] {
            for test in ["R > 0.5", "R > 0", "R == 1", "not R < 1", "int(R) == 1", "(R + 1)/0 > 0 and R != 0"]
            {
                let condition = test.replace('R', &ramp);
                assert_eq!(steps_when(&condition), steps_that(has_risen), "{condition}");
            }
        }
    }
}

#[test]
fn a_time_that_stops_at_a_bound_stays_on_the_grid() {
    assert_eq!(steps_when("int(min(t, 4.3*ms)/dt) == 43"), steps_that(|step| step >= 43));
    assert_eq!(steps_when("clip(t - 1*ms, 0, 0.7*ms) > 0.3*ms"), steps_that(|step| step > 13));
}
