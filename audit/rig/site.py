"""One machine that runs `skerry node`: its lives, its disk, and what can happen to them."""

import contextlib
import json
import math
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

from audit.record import read_history, read_metadata
from audit.rig.provision import SKERRY

DISK = ("state", "status.json", "average.safetensors", "final.safetensors")


def gradient_log(bundle, folder):
    """The environment in which the task notes, in that folder, its steps, and its gradients after the average."""
    logs = {"AUDIT_STEPS": str(folder / "steps.jsonl"), "AUDIT_GRADIENTS": str(folder / "gradients.jsonl")}
    return {"AUDIT_AVERAGE": str(bundle / "average.safetensors"), **logs}


def rot(path, draw):
    size = path.stat().st_size
    with path.open("r+b") as file:
        file.seek(draw.randrange(size // 2))
        file.write(draw.randbytes(size // 8))


class Site:
    def __init__(self, name, bundle, host, note):
        self.name, self.bundle, self.host = name, bundle, host
        self.note = note
        self.earlier_bytes = host.sent_bytes()
        self.process = None
        self.lives = []
        self.history, self.history_version = [], None
        self.disk = "new"
        self.command = SKERRY, "node"
        self.environment, self.clock_offset_s = {}, 0
        self.capabilities = "-all"

    def __repr__(self):
        return self.name

    @property
    def running(self):
        return self.process is not None and self.process.poll() is None

    @property
    def paused(self):
        return any(ended == math.inf for _, ended in self.lives[-1]["pauses"])

    @property
    def finished(self):
        return (self.bundle / "final.safetensors").exists()

    @property
    def averaged(self):
        return (self.bundle / "average.safetensors").exists()

    def events(self, kind=None, this_life=False):
        with contextlib.suppress(FileNotFoundError):
            stat = (self.bundle / "events.jsonl").stat()
            if (version := (stat.st_ino, stat.st_size)) != self.history_version:
                self.history, self.history_version = read_history(self.bundle), version
        events = self.history[self.lives[-1]["first_event"] if this_life else 0 :]
        return [event for event in events if kind in (None, event["event"])]

    def sent_bytes(self):
        """In this run."""
        return self.host.sent_bytes() - self.earlier_bytes

    def status(self):
        return json.loads((self.bundle / "status.json").read_text())

    def manifest(self):
        return read_metadata(self.bundle / "final.safetensors", "skerry")

    def start(self):
        life = {"disk": self.disk, "first_event": len(self.events()), "killed": False}
        self.lives.append(life | {"clock_offset_s": self.clock_offset_s, "pauses": []})
        self.disk = "intact"
        with (self.bundle / "output.log").open("a") as log:
            command = self.host.inside("setpriv", f"--bounding-set={self.capabilities}", *self.command, self.bundle)
            environment = os.environ | self.environment | gradient_log(self.bundle, self.bundle)
            self.process = subprocess.Popen(command, stdout=log, stderr=log, env=environment, start_new_session=True)

    def kill(self):
        self.note("kill", self)
        self.lives[-1]["killed"] = self.running
        self.signal(signal.SIGKILL)
        self.reap()

    def reap(self):
        self.lives[-1]["exit"] = self.process.wait()
        self.lives[-1].setdefault("ended", time.time())

    def pause(self):
        self.note("pause", self)
        self.lives[-1]["pauses"].append([time.time(), math.inf])
        self.signal(signal.SIGSTOP)

    def resume(self):
        self.signal(signal.SIGCONT)
        for pause in self.lives[-1]["pauses"]:
            pause[1] = min(pause[1], time.time())

    def strike_trainer(self, number):
        """Send the signal to the node's one child process, and not to its daemon."""
        self.note("trainer struck", self)
        child = subprocess.check_output(["pgrep", "--parent", str(self.process.pid)])
        os.kill(int(child), number)

    def passes(self):
        """How many passes the fleet has made, by this site's last status."""
        align = self.status()["site"]["align"] if (self.bundle / "status.json").exists() else None
        return align["passes"] if align else 0

    def signal(self, number):
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.process.pid, number)

    def set_clock(self, offset_s):
        """Takes effect at the next start."""
        self.clock_offset_s = offset_s
        folders = [str(Path(__file__).with_name("wrong_clock")), os.environ.get("PYTHONPATH", "")]
        self.environment = {"PYTHONPATH": os.pathsep.join(folders), "AUDIT_CLOCK_OFFSET_S": str(offset_s)}

    def back_up(self, target=None):
        """Copy the state as it is at this instant."""
        target = target or self.attic()
        self.signal(signal.SIGSTOP)
        time.sleep(0.2)
        shutil.copytree(self.bundle / "state", target / "state", ignore=shutil.ignore_patterns("*.sock"))
        self.signal(signal.SIGCONT)
        return target

    def lose_disk(self, backup=None):
        """Leave an empty disk, or the backup. The lost one is kept as evidence."""
        self.disk = "old" if backup else "empty"
        self.note(f"{self.disk} disk", self)
        attic = self.attic()
        for name in DISK:
            with contextlib.suppress(FileNotFoundError):
                (self.bundle / name).rename(attic / name)
        if backup:
            shutil.copytree(backup / "state", self.bundle / "state")

    def damage_disk(self, draw):
        """Overwrite a stretch of every state file."""
        self.disk = "damaged"
        self.note("damaged disk", self)
        for path in sorted((self.bundle / "state").rglob("*")):
            if path.is_file() and path.stat().st_size > 1000:
                rot(path, draw)

    def mount_small_disk(self):
        (self.bundle / "state").mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m", "none", self.bundle / "state"], check=True)

    def fill_disk(self):
        self.note("full disk", self)
        filler = self.bundle / "state/filler"
        with contextlib.suppress(OSError):
            filler.write_bytes(bytes(32 << 20))
        return filler

    def restart(self):
        self.kill()
        self.start()

    def restart_without_disk(self, backup=None):
        self.kill()
        self.lose_disk(backup)
        self.start()

    def attic(self):
        folder = self.bundle / "attic" / str(time.monotonic_ns())
        folder.mkdir(parents=True)
        return folder

    def peak_memory_bytes(self):
        lines = Path(f"/proc/{self.process.pid}/status").read_text().splitlines()
        return 1024 * next(int(line.split()[1]) for line in lines if line.startswith("VmHWM"))
