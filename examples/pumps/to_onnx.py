"""python to_onnx.py run/sites/site-0/final.safetensors pumps.onnx"""

import sys

import task
import torch
from safetensors.torch import load_file

model = task.build_model().eval()
model.load_state_dict(load_file(sys.argv[1]))
torch.onnx.export(
    model,
    (torch.zeros(2, task.SENSORS),),
    sys.argv[2],
    input_names=["readings"],
    dynamic_shapes=({0: "rows"},),
    external_data=False,
)
