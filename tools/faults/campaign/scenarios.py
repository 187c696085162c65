"""The scenarios by name. Those that begin with `s3` have their store on Ceph."""

from collections.abc import Callable
from functools import partial

from . import course, judge_readers, one_window
from .brian_runs import run_brian_script
from .dead_ends import run_into_dead_ends
from .doctoring import doctor_records
from .editing import edit_and_repeat
from .judge import Judge
from .lab import Lab
from .loops import run_closed_loop
from .replacing import replace_runs
from .restoring import retire_and_restore
from .runaways import run_away
from .scenario import FOR_EVER_MS, Scenario, Settings

NODE = "kill kill kill_many rank power pause pause pause_all cut deaf partition one_way one_link"
NODE += " stop stop stop_all ctrl_c"
LOSSES = "lose_one lose_while_saving fault_while_recovering fault_while_recovering lose_two"
AREA, SLICES = "--placement area", "--placement interleaved"

ONE_RUN = {
    "mixed": Settings(f"{NODE} blackout blackout udp loss flap long_pause remove", ranks=(1, 1, 2)),
    "default": Settings(f"{NODE} blackout stall udp garble", "sheet", machines=5, options=""),
    "measuring": Settings("fault_while_measuring fault_while_measuring kill", "apart", 6, options=""),
    "losses": Settings(LOSSES, "rewarded", machines=5, ranks=(1, 1, 2), options=f"{AREA} --window 2000"),
    "hidden-losses": Settings(LOSSES, "unrecorded", spares=1, options=f"{SLICES} --window 900", changes=1),
    "sheet-losses": Settings(LOSSES, "sheet", machines=5, ranks=(1, 2), fork=True),
    "heavy-losses": Settings(f"{LOSSES} full stall", "heavy", machines=5),
    "idle-heirs": Settings(f"{LOSSES} stop", "heavy", machines=10, options="--set rate_limit=2000"),
    "many-heirs": Settings("lose_late", "tight", 10, threads=(1,), options="--window 5000"),
    "moves": Settings("lose_around_a_move", "rewarded", ranks=(1, 2), options=f"{SLICES} --window 2500"),
    "hidden-moves": Settings(
        "lose_around_a_move lose_around_a_move kill stop blackout",
        "unrecorded",
        options=f"{AREA} --window 2000",
        keep_every_steps=33333,
    ),
    "balancing": Settings("lose_while_balancing", "own", ranks=(1, 1, 2), options=SLICES),
    "kept-balancing": Settings("lose_while_balancing", "rewarded", fork=True, keep_every_steps=9001),
    "stutter": Settings("stutter", "large", machines=5, spares=1, threads=(1,), options=""),
    "threads": Settings(
        f"{LOSSES} lose_around_a_move one_link one_connection stop",
        "large",
        3,
        threads=(2, 3, 4),
        options=SLICES,
    ),
    "slow-stops": Settings("slow_stop", "heavy", machines=3, memories=("160MiB",)),
    "kept": Settings(
        f"{LOSSES} kill stop stop_all blackout repair", "rewarded", 5, changes=1, keep_every_steps=3333
    ),
    "kept-fork": Settings(f"{NODE} full stall", "sheet", ranks=(1, 2), fork=True, keep_every_steps=7001),
    "stops": Settings("stop stop stop_all", machines=3, ranks=(1, 2)),
    "some-stops": Settings("stop_some", ranks=(1, 2)),
    "spare-stops": Settings("stop stop_some", machines=3, spares=2, least=2, options=SLICES),
    "idle-stops": Settings("stop stop_some stop_all", "listening", options="--window 700"),
    "apart": Settings("calm calm stop_some stop_all kill pause partition", "apart", ranks=(1, 2), fork=True),
    "listening": Settings("calm calm stop_some kill one_link", "listening", machines=2, ranks=(1, 2, 3)),
    "unequal": Settings(
        "kill kill_many stop stop_some pause", "heavy", least=3, memories=("95MiB", "110MiB", "2GiB")
    ),
    "chmod": Settings("chmod", machines=3, ranks=(1, 2)),
    "alone": Settings("kill_alone", "listening", machines=3, options="--timeout 20"),
    "early": Settings("early_stop early_stop stop_all", "listed", machines=3, ranks=(1, 2)),
    "stages": Settings("kill kill_many pause stop repair repair blackout partition", changes=3, fork=True),
    "store": Settings(
        "stall full full blackout blackout garble kill pause repair", "family-14", 3, spares=1, least=3
    ),
    "flaky": Settings("flaky flaky flaky repair", ranks=(1, 2), changes=1, fork=True),
    "one-store": Settings("broken_store", machines=3),
    "spare-store": Settings("broken_store", machines=3, spares=1, least=3, ranks=(1, 2), options=SLICES),
    "unmounted": Settings("unmount kill", machines=3),
    "bursts": Settings(f"{NODE} blackout", "bursts", ranks=(1, 2, 3), options=SLICES, changes=2, fork=True),
    "undelayed": Settings(NODE, "undelayed", ranks=(1, 2), options=SLICES, changes=2, fork=True),
    "clocked": Settings(
        f"{LOSSES} lose_around_a_move kill stop",
        "clocked",
        ranks=(1, 2),
        options=SLICES,
        changes=1,
        fork=True,
    ),
    "coupled": Settings(
        f"{NODE} lose_two lose_while_saving fault_while_recovering blackout repair flip",
        "coupled",
        ranks=(1, 2),
        options=SLICES,
        changes=2,
        fork=True,
        keep_every_steps=7001,
    ),
    "coupled-stops": Settings("stop stop_some stop_all", "coupled", 3, ranks=(1, 2), options=SLICES),
    "combined": Settings(
        f"{LOSSES} lose_around_a_move pause partition stop blackout",
        "combined",
        ranks=(1, 2),
        options=SLICES,
        changes=1,
        fork=True,
    ),
    "old-disks": Settings("old_disk old_disk kill pause", "listed", machines=3, ranks=(1, 2)),
    "repairs": Settings("repair_state repair kill", "listed", machines=3, changes=2, fork=True),
    "spares": Settings(f"{NODE} flap long_pause", "family-1", machines=3, spares=2, least=3, options=SLICES),
    "memory": Settings("little_memory little_memory kill", machines=3),
    "clocks": Settings(
        f"{NODE} remove long_pause clock", "family-8", options=f"{AREA} --window 37.3", skew=True
    ),
    "force": Settings("force force clock kill", "sheet", machines=3, skew=True),
    "frames": Settings("flip flip flip kill stop", ranks=(1, 2)),
    "links": Settings("large_packets one_connection one_connection kill", machines=3, ranks=(1, 2)),
    "ports": Settings(
        "kill kill kill_many rank power pause stop_all blackout garbage",
        "listed",
        ranks=(1, 2, 3),
        options=f"{AREA} --ports 5000-5002",
    ),
    "hasty": Settings(
        "kill pause pause pause_all stop rank blackout",
        "family-7",
        ranks=(1, 2),
        options=f"{AREA} --timeout 0.3 --window 5",
    ),
    "patient": Settings(
        "silence silence silence short garbage stop", ranks=(1, 2), options=f"{SLICES} --timeout 20"
    ),
    "durations": Settings("short short kill pause stop garbage", "sheet"),
    "tree": Settings("rank rank rank kill pause stop stop_all ctrl_c", "sheet", machines=2, ranks=(1, 34)),
    "twelve": Settings(f"{NODE} blackout udp flap", "wide", machines=12),
    "many": Settings(f"{NODE} blackout", "wide", machines=24, least=8),
    "crowd": Settings(
        f"{LOSSES} starve_leader starve_leader kill_many repair stop_some blackout",
        "rewarded",
        machines=20,
        threads=(1,),
        options=SLICES,
        changes=1,
    ),
    "forty": Settings("kill kill_many pause partition one_way stop_all blackout", "sheet", 40, options=""),
    "s3": Settings(
        f"{NODE} blackout udp stall gateway no_store repair long_pause remove", spares=1, skew=True
    ),
    "s3-losses": Settings(f"{LOSSES} stall gateway", "rewarded", options=f"{AREA} --window 1500"),
    "s3-moves": Settings(
        "lose_around_a_move kill stall gateway", "rewarded", options=f"{SLICES} --window 2000"
    ),
    "s3-balancing": Settings("lose_while_balancing lose_while_balancing gateway", "own", options=SLICES),
    "s3-kept": Settings(f"{LOSSES} kill gateway repair", "own", fork=True, keep_every_steps=5003),
    "s3-clocks": Settings("clock clock clock kill stop gateway remove", "listed", skew=True),
    "s3-stages": Settings(
        "kill kill_many pause cut stop repair stall no_store", "sheet", changes=2, fork=True
    ),
    "s3-force": Settings(
        "force clock one_connection large_packets early_stop", "sheet", machines=3, skew=True
    ),
}


ONE_WINDOW = {
    "one-window": Settings("", "rewarded", 5, ranks=(1, 1, 2), options=f"{SLICES} --window {FOR_EVER_MS}"),
    "one-window-distant": Settings("", "distant", threads=(1,), options=f"{AREA} --window {FOR_EVER_MS}"),
    "one-window-areas": Settings("", "unrecorded", 6, least=6, options=f"{AREA} --window {FOR_EVER_MS}"),
    "s3-one-window": Settings("", "own", 4, options=f"{SLICES} --window {FOR_EVER_MS}"),
}


def one_run(
    settings: Settings,
    lab: Lab,
    seed: int,
    seconds: float,
    live_through: Callable[[Scenario, float], None] = course.live_through,
) -> None:
    run = Scenario(lab, seed, settings)
    live_through(run, seconds)
    judge = Judge(run)
    for store in judge.logs:
        judge.log(store)
        judge.signals(store)
    for launch in lab.launches:
        judge.launch(launch)
    for stop in run.stops:
        judge.stop(stop)
    for answer in run.clients.answers:
        judge_readers.answer(judge, answer)
    for follower in run.clients.followers:
        judge_readers.follower(judge, follower)
    judge.replays()
    judge.replayed_synapses()
    judge.kept_states()
    judge.evictions()
    judge.power_cuts()
    doctor_records(judge)


SCENARIOS: dict[str, Callable[[Lab, int, float], None]] = {
    "replace": replace_runs,
    "s3-replace": replace_runs,
    "restore": retire_and_restore,
    "s3-restore": retire_and_restore,
    "loop": run_closed_loop,
    "s3-loop": run_closed_loop,
    "coupled-loop": partial(run_closed_loop, is_coupled=True),
    "brian": run_brian_script,
    "runaway": run_away,
    "nan": run_into_dead_ends,
    "edits": edit_and_repeat,
    **{name: partial(one_run, settings) for name, settings in ONE_RUN.items()},
    **{name: partial(one_run, it, live_through=one_window.live_through) for name, it in ONE_WINDOW.items()},
}
