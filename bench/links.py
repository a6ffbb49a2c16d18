"""How often damaged messages single out a faulty chip in time, and a healthy one by mistake.

It runs the workers' own rules, relays and routes, with one chip on each host. Only the faults are
simulated: each byte that a faulty sender or network carries is as likely to be struck as any other.
"""

import argparse
import random
from collections import Counter
from functools import cache
from itertools import pairwise
from multiprocessing import Pool
from types import SimpleNamespace

from replayaudit import Relays
from replayaudit.evidence_pb2 import Chip, Lineage
from replayaudit.group.roster import Roster, greeting
from replayaudit.replay import links
from replayaudit.standin.exchange import teams_of

#: What is faulty, the ranks of the faulty senders, the steps for each fault, and the job's steps.
CASES = [
    ("a chip", (0,), 5000, 20_000),
    ("two chips", (0, 1), 2500, 20_000),
    ("the network", (), 10, 200),
    ("the network", (), 5000, 100_000),
    ("the network", (), 10_000, 100_000),
    ("the network", (), 20_000, 100_000),
    ("the network", (), 100_000, 100_000),
]


@cache
def messages(hosts):
    """The share of a gradient that each rank sends to each other, in each half of an exchange."""
    shares = {}
    for rank in range(hosts):
        share = 1
        for team in teams_of(rank, hosts):
            share /= len(team)
            shares |= {(rank, peer): share for peer in team if peer != rank}
    return shares


def traffic(hosts, relays, senders):
    """What each link carries. With `senders`, only the links that start at one of them."""
    carried = Counter()
    for ends, share in messages(hosts).items():
        for link in pairwise(relays.path(*ends)):
            if link[0] != link[1] and (not senders or link[0] in senders):
                carried[link] += share
    return carried


def is_singled_out(seed, hosts, probes, senders, steps_per_fault, steps):
    """Whether one job singles out all faulty senders, or without them, any chip."""
    rng, lineage = random.Random(seed), Lineage(attempt=1)
    chips = [Chip(host=f"h{r}", name=f"h{r}w0", serial=str(r)) for r in range(hosts)]
    roster = Roster([greeting(chip, ("", 0), "") for chip in chips])
    world = SimpleNamespace(roster=roster, lineage=lineage, named=set(), rank=1, group=None)
    world.folder = SimpleNamespace(keep_accused_links=lambda _: None)
    accused, step, suspects = links.AccusedLinks([]), 1, set()
    usual = traffic(hosts, Relays({}, {}), senders).total()
    while step <= steps:
        lineage.digest = rng.randbytes(8).hex()
        accused.arrange_relays(world, step)
        carried = traffic(hosts, accused.relays, senders)
        exchanges = 1 + probes * (step < accused.probed_until_step)
        rate = exchanges * carried.total() / usual / steps_per_fault
        change = min(accused._choose_at_step, steps + 1)
        step = min(change, step + 1 + int(rng.expovariate(rate)))
        if step < change:
            [(sender, world.rank)] = rng.choices(list(carried), carried.values())
            world.step, world.chip = step, chips[world.rank]
            link = accused.link(world, sender, b"sent", b"arrived")
            accused.accuse(world, [link])
            if chip := links.singled_out(accused.evidence_for(world, link)):
                accused.drop(world, chip)
                suspects.add(chip.serial)
                if suspects >= set(map(str, senders)):
                    return True
    return False


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, default=1000, help="for each figure")
    parser.add_argument("--hosts", type=int, nargs="+", default=[4, 8, 16])
    args = parser.parse_args()
    print("The share of jobs with lone suspects: without probes, and with them.\n")
    print("| faulty | steps for each fault | steps |", *(f"{n} hosts |" for n in args.hosts))
    print("|---" * (3 + len(args.hosts)) + "|")
    with Pool() as pool:
        for what, *case in CASES:
            print(f"| {what} | {case[1]:,} | {case[2]:,} |", end="")
            for hosts in args.hosts:
                shares = []
                for probes in 0, links.PROBES:
                    jobs = [(seed, hosts, probes, *case) for seed in range(args.jobs)]
                    shares.append(f"{sum(pool.starmap(is_singled_out, jobs)) / args.jobs:.1%}")
                print("", ", ".join(shares), end=" |", flush=True)
            print()


if __name__ == "__main__":
    main()
