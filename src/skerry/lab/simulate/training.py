"""The first stage of a simulated run: local steps between rounds of gossip, or of averaging through a server."""

from typing import NamedTuple

import torch
from torch import Tensor

from skerry.lab.simulate.fleet import Fleet, Shard
from skerry.lab.simulate.site import Site
from skerry.planning.gossip import leads, partner_in
from skerry.tasks.model import load_tensors, tensors_of

CATCH_UPS_A_ROUND = 4  # a site that is behind asks this many peers for a part between two rounds


class Letter(NamedTuple):
    receiver: int
    sender: int
    leader: int
    round: int
    turn: bytes


def train(fleet: Fleet) -> None:
    trial = fleet.setup.trial
    rounds = int(trial.gossip) if trial.method == "server" else fleet.setup.gossip.rounds
    for round in range(rounds):
        fleet.each_site(Site.train_until, (round + 1) / (rounds + 1))
        if trial.method == "server":
            fleet.each_site(_load_weights, average(fleet))
            continue
        _deliver_all(fleet, fleet.each_shard(_open, round, False))
        for _ in range(CATCH_UPS_A_ROUND):
            if not any(letters := fleet.each_shard(_open, round, True)):
                break
            _deliver_all(fleet, letters)
    fleet.each_site(_finish)


def _finish(site: Site) -> None:
    site.train_until(1.0)
    site.mixer.finish()


def average(fleet: Fleet) -> dict[str, Tensor]:
    """The exact average of the models of all sites that may contribute, weighted by their rows."""
    rows, sums = zip(*fleet.each_shard(_weighted_sum), strict=True)
    return {name: torch.stack([part[name] for part in sums]).sum(0) / sum(rows) for name in sums[0]}


def _weighted_sum(shard: Shard) -> tuple[int, dict[str, Tensor]]:
    sites = [site for site in shard.sites.values() if site.takes_part and site.mixer.may_contribute]
    sums = {name: values.double() * 0 for name, values in tensors_of(shard.setup.initial).items()}
    for site in sites:
        for name, values in tensors_of(site.model).items():
            sums[name].add_(values, alpha=site.rows)
    return sum(site.rows for site in sites), sums


def _load_weights(site: Site, state: dict[str, Tensor]) -> None:
    load_tensors(site.model, state)


def _open(shard: Shard, round: int, only_to_catch_up: bool) -> list[Letter]:
    """The first turn of each exchange that this worker's sites lead."""
    trial, sites, letters = shard.setup.trial, shard.setup.trained, []
    exchanges = shard.notes["exchanges"] = {}
    for index, site in shard.sites.items():
        if site.away or (only_to_catch_up and not site.mixer.behind):
            continue
        if only_to_catch_up:
            peer: int | None = (index + site.random.randrange(1, sites)) % sites
        else:
            peer = partner_in(shard.setup.trained_cells, trial.seed, round, index)
        if peer is not None and (only_to_catch_up or leads(round, index, peer)):
            exchanges[index, index] = site.mixer.lead(round)
            if (turn := site.take_turn(exchanges[index, index], None)) is not None:
                letters.append(Letter(peer, index, index, round, turn))
    return letters


def _deliver_all(fleet: Fleet, outboxes: list[list[Letter]]) -> None:
    while letters := sorted(letter for outbox in outboxes for letter in outbox):
        inboxes = [[each for each in letters if each.receiver % fleet.workers == k] for k in range(fleet.workers)]
        outboxes = fleet.scatter(_deliver, inboxes)


def _deliver(shard: Shard, letters: list[Letter]) -> list[Letter]:
    exchanges, replies = shard.notes["exchanges"], []
    for receiver, sender, leader, round, turn in letters:
        site, is_opening = shard.sites[receiver], (receiver, leader) not in exchanges
        if site.away:
            continue
        if is_opening:
            exchanges[receiver, leader] = site.mixer.follow(round, turn)
        if (reply := site.take_turn(exchanges[receiver, leader], None if is_opening else turn)) is not None:
            replies.append(Letter(sender, receiver, leader, round, reply))
    return replies
