"""Real processes under load. Each test ends by holding all that its clients saw to the promises."""

import json
import os
import signal
import subprocess
import sys
from collections.abc import Iterator
from contextlib import closing
from itertools import permutations
from pathlib import Path

import pytest

from lab import NAT_ADDRESS, Lab, leader, members
from tools.faults.record import of_kind
from tools.simulators.commands import RANVIER

# The place in a machine's delays of the one that is exceeded so rarely.
ONE_IN_32 = 4
GARBAGE = """
import os, socket, sys
for port in sys.argv[2:]:
    for junk in (b"", b"GET / HTTP/1.0\\r\\n\\r\\n", b"\\xff" * 64, bytes(4096), os.urandom(1 << 20)):
        with socket.create_connection((sys.argv[1], int(port))) as link:
            try:
                link.sendall(junk)
            except ConnectionError:
                pass
        socket.socket(type=socket.SOCK_DGRAM).sendto(junk[:1400], (sys.argv[1], int(port)))
        socket.socket(type=socket.SOCK_DGRAM).sendto(os.urandom(65), (sys.argv[1], int(port)))
"""


@pytest.fixture
def lab(tmp_path: Path) -> Iterator[Lab]:
    with closing(Lab(tmp_path)) as lab:
        yield lab


def without(hosts: str, lost: str) -> str:
    return hosts.replace(lost, "")


def test_a_run_measures_its_delays_and_a_plan_can_use_them(lab: Lab) -> None:
    lab.lose_datagrams("a", percent=15)
    lab.launch("abc", "--machines", 3, timeout_s=8)
    lab.await_commit(by="abc")
    delays_us = lab.measured_delays_us()
    assert sorted(delays_us) == ["a", "b", "c"]
    assert all(delays_us.values())
    # Each lost ping counts as a delay of 50 ms, and that is 8% of the delays on the links of a. Those are
    # blended with the others' delays, which leaves 3.5 ms on the quickest network. A busy host only adds.
    assert delays_us["a"][ONE_IN_32] > 3500

    # This model has no work, whose price would depend on the host. It has an exchange in each biological ms.
    populations = [{"name": name, "size": 1, "model": "iaf_psc_delta"} for name in "ABC"]
    link = {"rule": "one_to_one", "weight": 1, "delay": 1}
    projections = [link | {"source": a, "target": b} for a, b in permutations("ABC", 2)]
    (idle := lab.folder / "idle.json").write_text(
        json.dumps({"populations": populations, "projections": projections})
    )
    plan = [RANVIER, "plan", idle, "--machines", 3, "--placement", "area", "--threads", 1, "--json"]
    wait_us = 1000 * json.loads(lab.call(None, *plan, "--delays-from", lab.store))["wall_s_per_bio_s"]
    # tests/operating/test_delays.py has the exact forecasts for given delays.
    assert 0.99 * delays_us["a"][0] < wait_us < 1.01 * max(it[-1] for it in delays_us.values())
    lab.finish()


def test_killed_and_paused_leaders_are_replaced_and_return(lab: Lab) -> None:
    lab.launch("abc", "--machines", 3)
    first = leader(lab.await_commit(by="abc"))
    lab.kill(first)
    lab.await_commit(by=without("abc", first))
    lab.launch(first, "--machines", 3, "--ranks", 2)
    second = leader(lab.await_commit(by="abc"))
    with lab.paused(second):
        lab.await_commit(by=without("abc", second))
    lab.await_commit(by="abc")
    lab.kill("abc")
    lab.launch("de", "--machines", 2)
    lab.await_commit(by="de")
    lab.finish()


def test_one_side_of_a_partition_goes_on_and_the_other_returns(lab: Lab) -> None:
    lab.launch("abcd", "--machines", 4)
    lab.await_commit(by="abcd")
    with lab.cut("ab", "cd", both_ways=True):
        lab.await_commit(by=lambda hosts: hosts in ({"a", "b"}, {"c", "d"}))
    lab.await_commit(by="abcd")
    lab.finish()


def test_a_one_way_partition_costs_only_the_machine_that_is_not_heard(lab: Lab) -> None:
    lab.launch("abcd", "--machines", 4)
    unheard = leader(lab.await_commit(by="abcd"))
    with lab.cut(unheard, without("abcd", unheard), both_ways=False):
        lab.await_commit(by=without("abcd", unheard))
    lab.finish()


def test_blame_for_one_broken_link_does_not_spread(lab: Lab) -> None:
    lab.launch("abcd", "--machines", 4, "--exchange", "direct")
    lab.await_commit(by="abcd")
    with lab.cut("a", "b", both_ways=True):
        lab.await_commit(by=lambda hosts: hosts in (set("acd"), set("bcd")))
    blamed = [
        said["reason"] for said in of_kind(lab.record(), "said") if "links to" in said.get("reason", "")
    ]
    assert blamed
    assert not any(f"{host} (pid" in reason for host in "cd" for reason in blamed)
    lab.finish()


def test_a_spare_steps_in_and_too_few_machines_wait(lab: Lab) -> None:
    options = ("--machines", 2, "--min-machines", 2)
    lab.launch("ab", *options)
    lab.launch("s", *options, "--spare")
    lab.await_commit(by="ab")
    lab.kill("a")
    lab.await_commit(by="bs")
    with lab.paused("b"):
        waiting = lab.await_status(lambda status: "1 here, 2 needed" in (status["waiting"] or ""))
        assert "b (pid" in waiting["waiting"]
        later = lab.await_status(lambda status: status["asked_s"] > waiting["time_s"] + 3)
        assert (later["state"], later["committed_ms"]) == ("waiting", waiting["committed_ms"])
    lab.await_commit(by="bs")
    lab.finish()


def test_a_full_disk_is_named_and_sat_out(lab: Lab) -> None:
    lab.launch("ab", "--machines", 2)
    lab.await_commit(by="ab")
    ballast = lab.disk / "ballast"
    with lab.fault("full disk", ""):
        # Collection frees a little, so it takes several helpings.
        def is_named(_: object) -> bool:
            lab.call(None, "sh", "-c", f"! cat /dev/zero >> {ballast}")
            return any("No space left" in said["text"] for said in of_kind(lab.record(), "said"))

        lab.await_status(is_named)
        full = lab.await_status(is_named)
        lab.await_status(lambda status: is_named(status) and status["asked_s"] > full["time_s"] + 5)
    lab.call(None, "rm", ballast)
    lab.await_commit(by="ab")
    lab.finish()


def test_two_launches_take_turns_and_listen_only_on_loopback(lab: Lab) -> None:
    lab.launch("a", "--ranks", 2)
    lab.await_commit(by="a")
    listening = [line.split()[3] for line in lab.call("a", "ss", "-Hltun").replace("tcp ", "").splitlines()]
    assert [address.rpartition(":")[0] for address in listening] == ["127.0.0.1"] * 2
    lab.launch("b")
    lab.await_status(lambda status: len(status["machines"]) == 2)
    with lab.paused("a"):
        lab.await_commit(by="b")
    assert len(members(lab.await_commit(by=bool))) == 1
    lab.finish()


def test_garbage_at_the_ports_harms_nobody(lab: Lab) -> None:
    lab.launch("ab", "--machines", 2, "--ranks", 2, "--ports", "7000-7001", "--no-replan", timeout_s=60)
    before = lab.await_commit(by="ab")
    for sender, receiver in ("ab", "ba"):
        lab.call(sender, sys.executable, "-c", GARBAGE, lab.address(receiver), 7000, 7001)
    assert lab.await_commit(by="ab")["epochs"] == before["epochs"]
    lab.finish()


def warnings(lab: Lab) -> list[str]:
    return [said["message"] for said in of_kind(lab.record(), "said") if said.get("event") == "warning"]


def test_machines_listen_where_their_names_resolve_and_not_on_the_default_route(lab: Lab) -> None:
    lab.put_behind_nat("abc")
    lab.list_in_etc_hosts("abc")
    lab.launch("abc", "--machines", 3, is_told_address=False)
    lab.await_commit(by="abc")
    assert not any(NAT_ADDRESS in warning for warning in warnings(lab))
    lab.finish()


def test_machines_without_names_give_up_an_address_that_they_share(lab: Lab) -> None:
    lab.put_behind_nat("abcd")
    lab.launch("abc", "--machines", 3, is_told_address=False)
    lab.await_commit(by="abc")
    # By now nobody else listens on that address, and yet it is no good.
    lab.launch("d", "--machines", 3, is_told_address=False)
    lab.await_commit(by="abcd")
    assert sum(f"both have the address {NAT_ADDRESS}" in warning for warning in warnings(lab)) == 4
    lab.finish()


def test_machines_that_are_told_to_share_an_address_are_refused(lab: Lab) -> None:
    lab.put_behind_nat("abc")
    lab.launch("abc", "--machines", 3, "--interface", "nat", is_told_address=False)
    lab.await_exit("abc")
    assert [ended["code"] for ended in of_kind(lab.record(), "exit")] == [1] * 3
    failures = [said for said in of_kind(lab.record(), "said") if said.get("event") == "failed"]
    assert len(failures) == 3
    assert all(NAT_ADDRESS in it["message"] and "eth (192.0.2." in it["message"] for it in failures)


def test_a_run_that_has_lost_machines_says_so_everywhere(lab: Lab) -> None:
    lab.launch("abc", "--machines", 3)
    lab.await_commit(by="abc")
    assert "WARNING" not in lab.call(None, RANVIER, "status", lab.store)
    lab.kill("c")
    assert lab.await_commit(by="ab")["machines_wanted"] == 3
    assert "is on only 2 of 3 machines" in lab.call(None, RANVIER, "status", lab.store)
    assert any("on only 2 of 3 machines" in warning for warning in warnings(lab))
    lab.finish()
    said = [said["text"] for said in of_kind(lab.record(), "said")]
    assert any("some windows were computed on only 2 of 3 machines" in text for text in said)


@pytest.mark.skipif("RANVIER_TEST_CEPH" not in os.environ, reason="`make test-s3` runs it")
def test_a_run_on_ceph_outlives_a_member_and_a_machine(tmp_path: Path) -> None:
    member = Path(os.environ["RANVIER_TEST_CEPH"], "0")
    with closing(Lab(tmp_path, f"{os.environ['RANVIER_TEST_S3']}/under-faults")) as lab:
        lab.launch("abc", "--machines", 3)
        lab.await_commit(by="abc")
        with lab.fault("store member killed", ""):
            for daemon in member.glob("*.pid"):
                os.kill(int(daemon.read_text().strip("\0\n")), signal.SIGKILL)
            lab.await_commit(by="abc")
            lab.kill("a")
            lab.await_commit(by="bc")
        subprocess.run([member / "start"], check=True)
        lab.finish()
