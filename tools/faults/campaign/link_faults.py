"""Faults of the network."""

import socket
import time
from contextlib import ExitStack, suppress

from . import machine_faults, stops
from .lab import workers
from .media import GATEWAYS
from .processes import now, shell, wait_for
from .scenario import Scenario


def cut(run: Scenario) -> None:
    moment, host = run.aim(), run.victim()
    run.outage(run.lab.begin("cut", [host], moment=moment), run.cut_off([host], run.all_but([host])))


def deaf(run: Scenario) -> None:
    host = run.victim()
    fault = run.lab.begin("cut_inbound_only", [host])
    run.outage(fault, run.cut_off([host], run.all_but([host]), both_ways=False))


def partition(run: Scenario, both_ways: bool = True) -> None:
    moment, working = run.aim(), set(run.lab.working())
    size = run.random.randint(1, max(1, (len(run.alive()) - 1) // 2))
    side = run.random.sample(list(run.lab.addresses), size)
    fault = run.lab.begin("partition" if both_ways else "one_way", side, moment=moment)
    heal = run.cut_off(side, run.all_but(side, with_store=False), both_ways)
    if working & set(side) and working - set(side):
        run.outage(fault, heal, 20, always_matters=True)
    else:
        time.sleep(3)
        heal()


def one_way(run: Scenario) -> None:
    partition(run, both_ways=False)


def one_link(run: Scenario) -> None:
    first, second = run.random.sample(list(run.lab.addresses), 2)
    run.lab.begin("one_link", [first, second])
    heal = run.cut_off([first], [second])
    time.sleep(run.random.uniform(2, 7))
    heal()


def one_connection(run: Scenario) -> None:
    """One connection loses all its packets, though its hosts answer on any other."""
    lab, host = run.lab, run.worker()
    lines = shell(f"nsenter --net=/run/netns/{host} ss -Htn state established").splitlines()
    peers = set(lab.addresses.values()) - {lab.addresses[host]}
    ends = [[end.split(":") for end in line.split()[2:4]] for line in lines]
    if connections := [(own[1], *peer) for own, peer in ends if peer[0] in peers]:
        port, peer, peer_port = run.random.choice(connections)
        fault = lab.begin("one_connection_dropped", [host])
        heal = lab.drop({host: f"ip saddr {peer} tcp sport {peer_port} tcp dport {port}"})
        run.must_go_on("G9", fault, 45)
        heal()


def large_packets(run: Scenario) -> None:
    lab, host, size = run.lab, run.worker(), run.random.choice([80, 120, 300])
    fault = lab.begin("large_packets_dropped", [host], size=size)
    heal = lab.drop({host: f"{lab.sources(lab.addresses)} meta l4proto tcp meta length > {size}"})
    run.must_go_on("G9", fault, 45)
    heal()


def flip(run: Scenario) -> None:
    """Bits flip in what some machines receive, perhaps while neurons are handed over."""
    hosts, flips = run.random.choice([run.hosts, [run.worker()]]), run.random.choice([100, 1000, 20000])
    run.lab.begin("damaged_frames", hosts, flips=flips)
    for host in hosts:
        run.lab.dials.set(host, flips=flips)
    if flips <= 1000:
        run.aim()
    time.sleep(3)
    for host in hosts:
        run.lab.dials.set(host)


def loss(run: Scenario) -> None:
    run.lab.begin("packet_loss")
    heal = run.lab.drop(dict.fromkeys(run.lab.addresses, "numgen random mod 100 < 5"))
    time.sleep(4)
    heal()


def udp(run: Scenario) -> None:
    fault = run.lab.begin("udp_blocked")
    hosts = run.random.choice([list(run.lab.addresses), [run.victim()]])
    heal = run.lab.drop(dict.fromkeys(hosts, "meta l4proto udp"))
    time.sleep(4)
    if other := run.random.choice([machine_faults.kill, machine_faults.pause, stops.stop, None]):
        other(run)
    else:
        time.sleep(6)
    heal()
    fault["end"] = now()


def fault_while_measuring(run: Scenario) -> None:
    """All launch again. Some lose datagrams and so seem late, and one fails during the measurement."""
    lab, late = run.lab, run.random.sample(run.hosts, run.random.randint(1, 2))
    run.kill(run.alive())
    heal = lab.drop(dict.fromkeys(late, "meta l4proto udp numgen random mod 100 < 20"))
    last = lab.last("epoch")
    run.relaunch()
    wait_for(lambda: lab.last("epoch") is not last, 30)
    time.sleep(run.random.uniform(0, 2))
    host, pauses = run.victim(), run.random.random() < 0.5
    fault = lab.begin("pause_while_measuring" if pauses else "kill_while_measuring", [host], late=late)
    if pauses:
        lab.live[host].pause()
        time.sleep(run.random.uniform(0, 4))
        lab.live[host].wake()
    else:
        run.kill([host])
    run.must_go_on("G2", fault, 30)
    heal()
    machines = lab.last("epoch", workers)["plan"]["plan"]["machines"]
    lab.counts["plans by measured delays"] += any(machine["delays"] for machine in machines)


def no_store(run: Scenario) -> None:
    host = run.victim()
    run.outage(run.lab.begin("store_cut_for_one", [host]), run.cut_off([host], GATEWAYS), 25)


def garbage(run: Scenario) -> None:
    """Random bytes and idle connections at the ports of one machine, while it has to build again."""
    draw = run.random
    details = draw.choice(run.lab.last("epoch", workers)["members"])["details"]
    address, hint_port = details["process"]["hint_address"].split(":")
    run.lab.begin("garbage_at_ports")
    with socket.socket(type=socket.SOCK_DGRAM) as datagrams, ExitStack() as held:
        for _ in range(200):
            with suppress(OSError):
                datagrams.sendto(draw.randbytes(draw.choice([0, 73, 73, 1000])), (address, int(hint_port)))
                port = draw.choice(details["listeners"]["ports"])
                connection = held.enter_context(socket.create_connection((address, port), 0.02))
                connection.send(draw.randbytes(draw.choice([0, 3, 52, 5000])))
        draw.choice([machine_faults.kill, machine_faults.rank])(run)
