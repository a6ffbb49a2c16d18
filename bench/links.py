"""How often the rule of three links names a faulty chip in time, and a healthy one by mistake.

It runs the workers' own rule, relays and routes, with one chip on each host. Only the faults are
simulated: each byte that a faulty sender or network carries is as likely to be struck as any other.
"""

import argparse
import random
from collections import Counter
from functools import cache
from types import SimpleNamespace

from replayaudit import Relays
from replayaudit.evidence_pb2 import Chip, Lineage
from replayaudit.group.roster import Roster, greeting
from replayaudit.replay import links
from replayaudit.standin.exchange import teams_of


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


def traffic(hosts, relays, sender):
    """What each link carries. With a `sender`, only the links that start there."""
    carried = Counter()
    for ends, share in messages(hosts).items():
        path = relays.path(*ends)
        for link in zip(path, path[1:], strict=False):
            if link[0] != link[1] and sender in (None, link[0]):
                carried[link] += share
    return carried


def first_named(rng, hosts, sender, steps_per_fault, steps, probes):
    """Runs a job whose `sender` is faulty, or else its network. Returns whether a chip is named."""
    chips = [Chip(host=f"h{r}", name=f"h{r}w0", serial=f"s{r}") for r in range(hosts)]
    roster = Roster([greeting(chip, ("", 0), "") for chip in chips])
    lineage = Lineage(attempt=1)
    world = SimpleNamespace(roster=roster, lineage=lineage, named=set(), rank=1, group=None)
    world.folder = SimpleNamespace(keep_accused_links=lambda _: None)
    accused, step = links.AccusedLinks([]), 1
    usual = traffic(hosts, Relays({}, {}), sender).total()
    while step <= steps:
        lineage.digest = rng.randbytes(8).hex()
        accused.arrange_relays(world, step)
        carried = traffic(hosts, accused.relays, sender)
        probing = step < accused.probed_until_step
        rate = (1 + probes * probing) * carried.total() / usual / steps_per_fault
        change = min(accused._choose_at_step, accused.probed_until_step if probing else steps + 1)
        step = min(change, step + 1 + int(rng.expovariate(rate)))
        if step < change:
            [(start, world.rank)] = rng.choices(list(carried), carried.values())
            world.step, world.chip = step, chips[world.rank]
            link = accused.link(world, start, b"sent", b"arrived")
            accused.accuse(world, [link])
            if links.singled_out(accused.evidence_for(link), ()):
                return True
    return False


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, default=2000, help="for each figure")
    parser.add_argument("--hosts", type=int, nargs="+", default=[4, 6, 8, 16, 64])
    args = parser.parse_args()
    # The fault, the sender, steps for each fault, and the steps that the job lasts.
    rows = [("a chip", 0, 5000, 20_000), ("the network", None, 10, 200)]
    rows += [("the network", None, rare, 100_000) for rare in (5000, 20_000, 100_000)]
    print("The share of jobs in which a chip is named: without probes, and with them.\n")
    print("| faulty | one fault in | steps |", *(f"{n} hosts |" for n in args.hosts))
    print("|---" * (3 + len(args.hosts)) + "|")
    for what, sender, rare, steps in rows:
        print(f"| {what} | {rare:,} | {steps:,} |", end="")
        for hosts in args.hosts:
            shares = []
            for probes in 0, links.PROBES:
                jobs = (random.Random(seed) for seed in range(args.jobs))
                named = sum(first_named(rng, hosts, sender, rare, steps, probes) for rng in jobs)
                shares.append(f"{named / args.jobs:.1%}")
            print("", ", ".join(shares), end=" |", flush=True)
        print()


if __name__ == "__main__":
    main()
