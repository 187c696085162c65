"""What would differ from Brian is refused, at the line that made the object."""

import pytest

from ranvier.brian2 import NotSupportedError

from .comparing import run_script

GROUP = 'G = NeuronGroup(4, "dv/dt = 1/ms : 1\\nx : 1", threshold="v > 1", reset="v = 0", method="euler")'
CONNECTED = "; S.connect()"


@pytest.mark.parametrize(
    ("line", "words"),
    [
        ("S = Synapses(G, G, 'x_post = v_pre : 1 (summed)')" + CONNECTED, "summed"),
        ("S = Synapses(G, G, 'ds/dt = -s/ms : 1 (clock-driven)')" + CONNECTED, "event-driven"),
        ("H = NeuronGroup(4, 'y : 1 (linked)'); H.y = linked_var(G, 'v')", "linked"),
        ("S = Synapses(G, G, on_pre='x += v_pre')" + CONNECTED, "v_pre changes during the run"),
        ("S = Synapses(G, G, 'w : 1', on_pre='v = w'); S.connect(); S.w = 'i'", "w differs between synapses"),
        ("S = Synapses(G, G, 'w : 1', on_pre='w += rand()')" + CONNECTED, "random numbers"),
        ("S = Synapses(G, G, 'w : 1', on_pre='w += 1; v = w')" + CONNECTED, "can only add"),
        (
            "S = Synapses(G, G, 'w : 1', on_post='w += 1', delay={'post': ms})" + CONNECTED,
            "on_post has a delay",
        ),
        (
            "S = Synapses(G, G, on_pre='x += 1', delay=ms); S.connect(); run(1.5*ms); S.delay = 2*ms",
            "on their way",
        ),
        ("H = NeuronGroup(1, 'dy/dt = y/ms : 1', method='gsl')", "GSL"),
        ("H = NeuronGroup(1, 'dy/dt = 1/ms : 1', dtype=np.float32)", "single precision"),
        ("H = NeuronGroup(1, 'dy/dt = log(y - 1)/ms : 1', method='euler')", "y became NaN"),
        ("S = Synapses(G, G, 'w : 1', on_pre='w = log(w - 1)')" + CONNECTED, "w became NaN"),
        ("S = Synapses(G, G, 'w : 1', on_pre='x += w; w = 9*w + 1'); S.connect(); run(9*ms)", "clip"),
        ("S = Synapses(G, G, 'w : 1', on_pre='v += w', on_post='w = v')" + CONNECTED, "cannot read v"),
        ("run(1*ms, report=lambda *_: stop())", "network_operation"),
        ("M = StateMonitor(G, 'v', True, dt=0.123*ms)", "whole multiple"),
        ("M = SpikeMonitor(G, when='start')", "before the threshold"),
        ("f = check_units(a=1, result=1)(lambda a: a); G.run_regularly('x = f(v)')", "written in Python"),
        ("set_device('runtime'); H = NeuronGroup(1, ''); set_device('ranvier')", "another device"),
        (
            "S = Synapses(G, G, 'w : 1', on_pre='w += 1', on_post='w *= 2'); S.connect(); "
            "M = StateMonitor(S, 'w', True, when='synapses')",
            "between other synapses",
        ),
        ("run(1*ms, profile=True)", "profile"),
        ("device.insert_code('main', '')", "C\\+\\+"),
        ("set_device('ranvier', start_from='elsewhere')", "store and restore"),
    ],
)
def test_the_error_names_the_line_and_the_reason(line: str, words: str) -> None:
    with pytest.raises(NotSupportedError, match=f"^script.py:2: .*{words}"):
        run_script(f"{GROUP}\n{line}\nrun(2*ms)")
