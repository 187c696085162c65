"""A run whose launches ask for different ends."""

from .expecting import fails_with, require_success
from .lab import Lab, call, ranvier
from .models import pair


@fails_with("first_line", 1, control=0)
def test_a_script_can_begin_again_at_the_fork_of_a_warm_up_that_it_extends(lab: Lab, first_line: int) -> None:
    """The stores are just as if the user had lengthened the warm-up, and now wanted a later fork."""
    launch = ["run", lab.file_of(pair(20)), "--threads=1"]
    script = [
        ["--out=warm", "--duration=50"],
        ["--out=fork", "--duration=60", "--from=warm"],
        ["--out=warm", "--duration=100"],
    ]
    for line in script:
        ranvier(*launch, *line)
    spikes = ranvier("spikes", "fork")
    for line in script[first_line:]:
        require_success(call(*launch, *line), "several ends")
    assert ranvier("spikes", "fork") == spikes
