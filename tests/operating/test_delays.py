"""`plan --delays-from`, with delays that the tests write into a run's log.

A forecast prices work by timing the host. The model here has next to none, so its forecast is all waiting.
"""

import json
import zlib

import pytest
from known_issues.lab import Lab
from known_issues.models import cells, fast, network

# Each machine has one neuron, and needs the spikes of the others once in a biological millisecond.
IDLE = network([cells(name, 1) for name in "ABC"], [fast(a, b, 1) for a in "ABC" for b in "ABC" if a != b])
LAYOUT = ["--machines=3", "--placement=area"]
# The microseconds that are exceeded by a half of a machine's messages, a quarter, and so on to one in 256.
PROMPT = [1000] * 8


def wait_ms(lab: Lab, delays_us: list[list[int]]) -> float:
    """Return the forecast for one exchange, if a run has measured these delays on its three machines."""
    lab.store = lab.folder / f"store-{len(list(lab.folder.glob('store-*')))}"
    machines = [
        lab.launch(IDLE, *LAYOUT, "--min-machines=3", "--timeout=60", duration_ms=1) for _ in range(3)
    ]
    assert [it.wait() for it in machines] == [0, 0, 0], machines[0].last_words()
    records = {it: json.loads(it.read_text())["body"] for it in sorted(lab.store.glob("log/*.json"))}
    first = next(file for file, body in records.items() if body["record"].get("epoch", {}).get("members"))
    planned = records[first]["record"]["epoch"]["plan"]["plan"]["machines"]
    for machine, delays in zip(planned, delays_us, strict=True):
        machine["delays"] = delays
    body = json.dumps(records[first])
    first.write_text(f'{{"crc32":"{zlib.crc32(body.encode()):08x}","body":{body}}}\n')
    # Later records and the copies would show that this one was changed.
    for file in [*(it for it in records if it > first), *lab.store.glob("log-copies/*")]:
        file.unlink()
    return float(lab.plan(IDLE, *LAYOUT, "--threads=1", "--delays-from", lab.store)["wall_s_per_bio_s"])


@pytest.mark.parametrize("place", range(3))
def test_each_exchange_waits_for_the_latest_machine(lab: Lab, place: int) -> None:
    delays_us = [[50_000] * 8 if it == place else PROMPT for it in range(3)]
    assert wait_ms(lab, delays_us) == pytest.approx(50, rel=0.01)


def test_a_few_late_messages_count_for_more_than_the_usual_ones(lab: Lab) -> None:
    """One machine delays one message in 16 by 50 ms, as if it lost packets."""
    usual_ms = wait_ms(lab, [PROMPT] * 3)
    assert usual_ms == pytest.approx(1, rel=0.1)
    assert 5 * usual_ms < wait_ms(lab, [[1000] * 3 + [50_000] * 5, PROMPT, PROMPT]) < 25
