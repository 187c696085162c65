"""What would differ from Brian is refused, at the line that made the object."""

import pytest

from ranvier.brian2 import NotSupportedError

from .comparing import run_script

GROUP = 'G = NeuronGroup(4, "dv/dt = 1/ms : 1\\nx : 1", threshold="v > 1", reset="v = 0", method="euler")'
CONNECTED = "; S.connect()"


@pytest.mark.parametrize(
    ("line", "words"),
    [
        (
            "S = Synapses(G, G, 'w : 1', on_pre='v = w*v + i'); S.connect(n=5); S.w = 'i/2'",
            "differ between synapses",
        ),
        ("S = Synapses(G, G, 'w : 1', on_pre='w += 1; v = w')" + CONNECTED, "can only add"),
        ("S = Synapses(G, G, 'w : 1', on_pre='w += 1; v += w*v')" + CONNECTED, "cannot read it"),
        (
            "S = Synapses(G, G, on_pre='x_pre += 1; x_post *= 2')" + CONNECTED,
            "also uses that at the other end",
        ),
        (
            "H = NeuronGroup(4, 'y : 1 (linked)'); H.y = linked_var(G, 'v'); H.run_regularly('y = 0')",
            "linked",
        ),
        (
            "H = NeuronGroup(2, 'y : 1 (linked)\\nz : 1\\nk : integer'); "
            "H.y = linked_var(G, 'v', index='k'); H.run_regularly('z = y; k = 1')",
            "index of the linked variable",
        ),
        (
            "S = Synapses(G, G, on_pre='x += 1', delay=ms); S.connect(); run(1.5*ms); S.delay = 2*ms",
            "on their way",
        ),
        (
            "A, B = (NeuronGroup(1, 'du/dt = 1/ms : 1 (unless refractory)', threshold='u > 1', "
            "refractory=ms) for _ in 'ab'); S = Synapses(A, B, on_pre='u_post += u_pre'); S.connect()",
            "wrong neuron is refractory",
        ),
        ("H = NeuronGroup(1, 'dy/dt = y/ms : 1', method='gsl')", "GSL"),
        ("H = NeuronGroup(1, 'dy/dt = 1/ms : 1', dtype=np.float32)", "single precision"),
        ("H = NeuronGroup(1, 'dy/dt = log(y - 1)/ms : 1', method='euler')", "y became NaN"),
        ("S = Synapses(G, G, 'w : 1', on_pre='w = log(w - 1)')" + CONNECTED, "w became NaN"),
        (
            "S = Synapses(G, G, 'w : 1', on_pre='x += 1/w; w *= 2')" + CONNECTED,
            "adds to its target is infinite",
        ),
        ("run(1*ms, report=lambda *_: stop())", "network_operation"),
        ("M = StateMonitor(G, 'v', True, dt=0.123*ms)", "whole multiple"),
        ("M = SpikeMonitor(G, when='start')", "before the threshold"),
        (
            "f = check_units(a=1, result=1)(lambda a: a); H = NeuronGroup(1, '', threshold='f(i) > 0')",
            "written in Python",
        ),
        ("set_device('runtime'); H = NeuronGroup(1, ''); set_device('ranvier')", "another device"),
        (
            "A = Synapses(G, G, on_pre='x += 1', on_post='v += 0.1'); A.connect(); "
            "O = NetworkOperation(lambda: 0, when='synapses')",
            "between other synapses",
        ),
        ("O = NetworkOperation(lambda: restore()); store()", "restore is called during a run"),
        ("S = Synapses(G, G); S.connect(); O = NetworkOperation(lambda: S.connect())", "connect is called"),
        ("O = NetworkOperation(lambda: setattr(defaultclock, 'dt', ms))", "changes dt"),
        (
            "S = Synapses(G, G, on_pre='x += 1'); S.connect(); "
            "O = NetworkOperation(lambda: setattr(S, 'delay', ms), when='end')",
            "delays are changed during a run",
        ),
        ("M = type('Own', (SpikeMonitor,), {'run': print})(G)", "`run` method of its own"),
        ("R = CodeRunner(G, 'group_variable_set', code='x = 1')", "template"),
        (
            "P = SpikeGeneratorGroup(1, [0], [0]*ms); M = SpikeMonitor(P); run(0.1*ms); P.active = False",
            "repeat in every step",
        ),
        (
            "M = SpikeMonitor(G); H = NeuronGroup(4, 'n : integer (linked)', threshold='n > 0'); "
            "H.n = linked_var(M, 'count')",
            "reads a monitor",
        ),
        ("H = NeuronGroup(1, '', threshold='True', refractory=np.inf*ms)", "period is infinite"),
        (
            "P = SpikeGeneratorGroup(2, [1, 0], [0.01, 0.02]*ms); "
            "S = Synapses(P, G, 'w : 1', on_pre='x = w*x + i'); S.connect(); S.w = 'i/2'",
            "by their times",
        ),
        (
            "P = SpikeGeneratorGroup(2, [], []*ms); net = Network(P); net.run(1.5*ms); "
            "P.set_spikes([0, 0, 1], [0.2, 0.4, 0.8]*ms, period=ms); net.run(1*ms)",
            "missed spikes",
        ),
        (
            "P = SpikeGeneratorGroup(3, [1, 0, 1], [1.01, 1.03, 1.05]*ms)",
            "neuron 1 would fire twice in the step at 1 ms",
        ),
        ("run(1*ms, profile=True)", "profile"),
        ("device.insert_code('main', '')", "C\\+\\+"),
        ("set_device('ranvier', start_from='elsewhere')", "store and restore"),
    ],
)
def test_the_error_names_the_line_and_the_reason(line: str, words: str) -> None:
    with pytest.raises(NotSupportedError, match=f"^script.py:2: .*{words}"):
        run_script(f"{GROUP}\n{line}\nrun(2*ms)")
