"""Each file of `examples/`, as it stands, in a fleet of four."""

import json
import math
import runpy
import shlex
import subprocess
import sys
from pathlib import Path

import pytest
import torch
from safetensors.torch import load_file

from skerry.fleet.bundle import Bundle
from skerry.tensors.files import read_manifest
from skerry.verify.record import RunRecord
from tests.rehearsal.rehearsals import failed, skerry, write_faults

EXAMPLES = Path(__file__).parents[2] / "examples"
PUMPS, LOGS = EXAMPLES / "pumps", EXAMPLES / "logs"
STEPS = 256


def rehearsed(fleet, folder, program=None, faults=(), steady=None):
    loop = ["--loop", shlex.join([sys.executable, str(program)]) + " {bundle} {index}"] if program else []
    options = "--out", folder / "run", "--faults", write_faults(folder, *faults), *loop
    done = skerry("local", fleet, *options, steady=steady)
    assert done.returncode == 0, done.stderr
    sites = RunRecord(folder / "run").sites
    manifest = read_manifest(sites[0].final_path)
    assert len(manifest.contributors) == 4 and not failed(folder / "run")
    assert manifest.withheld.rows > 0 == manifest.withheld.sampled_rows
    for site in sites:
        status = json.loads((site.folder / "status.json").read_text())
        assert status["trainer"]["problem"] is None and status["site"]["align"]["passes"]
    return sites


def assert_holds_final(state, site):
    torch.testing.assert_close(dict(state), load_file(site.final_path), rtol=0, atol=0)


def pumps_outputs(site):
    task = runpy.run_path(str(PUMPS / "task.py"))
    (model := task["build_model"]()).load_state_dict(load_file(site.final_path))
    readings, states = task["heldout"]()
    outputs = model(readings).detach()
    assert (outputs.argmax(1) == states).float().mean() > 0.93
    return readings, outputs


def test_lightning_trains_and_anneals_by_epochs_and_resumes_after_a_kill(tmp_path):
    kill = {"kind": "kill", "sites": [1], "at": "checkpoint", "lasts": "1s"}
    sites = rehearsed(PUMPS, tmp_path, PUMPS / "with_lightning.py", [kill], "patient_clock 7")  # its imports take 7 s
    pumps_outputs(sites[0])
    assert sites[1].named("resumed")
    plan = Bundle.open(sites[0].folder).plan
    cosine = [pytest.approx(1.5e-3 * (1 + math.cos(math.pi * epoch / 5))) for epoch in range(5)]
    for site in sites:
        assert_holds_final(torch.load(site.folder / "net.pt"), site)
        rates = scalars(max(site.folder.glob("lightning_logs/*")), "rate")
        assert rates == sorted(rates, reverse=True) and rates[-1] == cosine[-1]
        assert len({*rates}) > 1
        for each in events(max(site.folder.glob("lightning_logs/*")), "rate"):  # and none comes early
            assert cosine.index(each.value) / 5 < (each.wall_time - plan.start_unix_s) / plan.cutoff_s + 2 / STEPS


def test_accelerate_trains_in_bfloat16_and_logs_to_tensorboard_and_onnx_computes_the_final_model(tmp_path):
    import onnxruntime

    sites = rehearsed(PUMPS, tmp_path, PUMPS / "with_accelerate.py")
    for site in sites:
        assert_holds_final(torch.load(site.folder / "net.pt"), site)
        losses = scalars(site.folder / "tensorboard", "loss")
        assert len(losses) == site.named("trained")[0]["steps"] and sum(losses[-8:]) < 4 * losses[0]
    command = [sys.executable, PUMPS / "to_onnx.py", sites[0].final_path, tmp_path / "pumps.onnx"]
    subprocess.run(command, check=True)
    readings, outputs = pumps_outputs(sites[0])
    (exported,) = onnxruntime.InferenceSession(tmp_path / "pumps.onnx").run(None, {"readings": readings.numpy()})
    assert exported == pytest.approx(outputs.numpy(), abs=1e-3)


def test_hugging_faces_trainer_trains_and_anneals_over_the_run_and_saves_the_final_model(tmp_path):
    sites = rehearsed(LOGS, tmp_path, LOGS / "with_trainer.py")
    task = runpy.run_path(str(LOGS / "task.py"))
    for site in sites:
        model = task["BertForSequenceClassification"].from_pretrained(site.folder / "trainer", local_files_only=True)
        assert_holds_final(model.state_dict(), site)
        history = json.loads((site.folder / "trainer" / "trainer_state.json").read_text())["log_history"][:-1]
        assert history
        for each in history:
            assert each["learning_rate"] == pytest.approx(3e-3 * (1 - (each["step"] - 1) / STEPS))
    assert task["metrics"](model, task["heldout"]())["accuracy"] > 93


def test_lora_trains_only_the_adapters_which_merge_into_the_base(tmp_path, monkeypatch):
    task = runpy.run_path(str(LOGS / "task.py"))
    torch.manual_seed(0)
    task["build_model"]().save_pretrained(tmp_path / "base")
    monkeypatch.setenv("BASE_MODEL", str(tmp_path / "base"))
    sites = rehearsed(LOGS / "lora.toml", tmp_path)
    monkeypatch.setitem(sys.modules, "task", type("Task", (), task))
    model, final = runpy.run_path(str(LOGS / "lora_task.py"))["build_model"](), load_file(sites[0].final_path)
    for name, weight in model.named_parameters():
        assert weight.equal(final[name]) != weight.requires_grad, name
    model.load_state_dict(final)
    assert task["metrics"](model.merge_and_unload().eval(), task["heldout"]())["accuracy"] > 90


def scalars(folder, name):
    return [each.value for each in events(folder, name)]


def events(folder, name):
    from tensorboard.backend.event_processing.event_accumulator import EventAccumulator

    return EventAccumulator(str(folder)).Reload().Scalars(name)
