"""The command line: `python3 -m tools.faults --help`."""

import argparse
import sys
from pathlib import Path

from . import __doc__ as description
from .clients import Observer, launch
from .promises import broken_promises
from .record import Recorder, load
from .reference import Reference
from .timing import late_recoveries, summary


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="faults", description=description)
    parser.add_argument("record", type=Path, help="the record's folder")
    verbs = parser.add_subparsers(dest="verb", required=True)

    run = verbs.add_parser("launch", help="run one machine's `ranvier run`")
    run.add_argument("command", nargs=argparse.REMAINDER)

    watch = verbs.add_parser("watch", help="read a store in every way until its run ends")
    watch.add_argument("--status-every", type=float, default=0.2, metavar="SECONDS")
    watch.add_argument("--read-every", type=float, default=5, metavar="SECONDS")
    watch.add_argument("--verify-every", type=float, default=120, metavar="SECONDS")
    watch.add_argument("--weights-every", type=float, metavar="SECONDS", help="for a model that learns")
    follow = verbs.add_parser("follow", help="only read a store to its end, as for the undisturbed run")
    for verb in (watch, follow):
        verb.add_argument("ranvier")
        verb.add_argument("store")
        verb.add_argument(
            "--trace",
            action="append",
            default=[],
            metavar="COMMAND",
            help="also read what this prints, such as 'samples V_m' or 'weights --traces'; can be repeated",
        )

    fault = verbs.add_parser("fault", help="note a fault, with Unix times")
    fault.add_argument("name")
    fault.add_argument("began", type=float)
    fault.add_argument("ended", type=float)
    fault.add_argument("silenced", nargs="*", help="hosts that could send no spike to the rest meanwhile")

    check = verbs.add_parser("check", help="hold the record to the promises")
    check.add_argument("ranvier")
    check.add_argument("reference_store", type=Path, help="the directory of an undisturbed run")
    check.add_argument("reference_record", type=Path, help="what `follow` recorded of it")
    check.add_argument("--recovery-limit", type=float, default=30, metavar="SECONDS")
    return parser.parse_args()


def main() -> int:
    args = arguments()
    match args.verb:
        case "launch":
            return launch(Recorder(args.record), args.command)
        case "watch":
            observer = Observer(Recorder(args.record), args.ranvier, args.store, args.trace)
            observer.watch(args.status_every, args.read_every, args.verify_every, args.weights_every)
        case "follow":
            Observer(Recorder(args.record), args.ranvier, args.store, args.trace).read_to_the_end()
        case "fault":
            Recorder(args.record).fault(args.name, args.began, args.ended, args.silenced)
        case "check":
            record = load(args.record)
            broken = broken_promises(
                record, Reference(args.ranvier, args.reference_store, args.reference_record)
            )
            broken += late_recoveries(record, args.recovery_limit)
            print(*summary(record), *(broken or ["every promise was kept"]), sep="\n")
            return 1 if broken else 0
    return 0


sys.exit(main())
