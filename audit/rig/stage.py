"""Plays one scenario: `python -m audit.rig.stage NAME FOLDER SEED CORES`, in namespaces of its own."""

import random
import sys
from dataclasses import replace
from pathlib import Path

from audit.rig.fleet import Fleet, Stuck
from audit.rig.network import Network
from audit.rig.provision import Settings, provision, site_name
from audit.scenarios import SCENARIOS

START_CPU_S = 7  # that a site's daemon and trainer take to start


class Stage:
    def __init__(self, folder, seed, cores):
        self.folder, self.seed, self.cores = folder, seed, cores
        self.random = random.Random(seed)
        self.network = Network()
        self.fleets = []

    def fleet(self, label="fleet", **settings):
        """Its run begins once the cores have had time to start every trainer, or none would train as planned."""
        chosen = Settings(**settings)
        chosen = replace(chosen, lead_s=max(chosen.lead_s, round(chosen.sites * START_CPU_S / self.cores)))
        hosts = {site_name(i): self.network.add_host(chosen.kbit_s) for i in range(chosen.sites)}
        provision(self.folder / label, chosen, [host.address for host in hosts.values()], self.seed)
        return self.adopt(label, chosen, hosts)

    def adopt(self, label, settings, hosts):
        """A fleet whose bundles are already written."""
        self.fleets.append(Fleet(self.network, self.folder / label, settings, hosts))
        return self.fleets[-1]

    def play(self, scenario):
        try:
            scenario(self)
            for fleet in self.fleets:
                fleet.until_finished(fleet.sites)
                fleet.until_saved()
        except Stuck as stuck:
            self.fleets[-1].claim("the run goes on", False, stuck)
        except Exception as error:
            for fleet in self.fleets:
                fleet.claim("the audit plays its whole story", False, repr(error))
            raise
        finally:
            for fleet in self.fleets:
                fleet.close()


if __name__ == "__main__":
    name, folder, seed, cores = sys.argv[1:]
    Stage(Path(folder), int(seed), float(cores)).play(SCENARIOS[name])
