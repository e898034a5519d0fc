"""BASE_MODEL=/folder/of/a/saved/model skerry local lora.toml --out run

Every site needs the same base model in that folder. `with_trainer.py` saves one, in each site's `trainer/`.
"""

import os

from peft import LoraConfig, get_peft_model
from task import heldout, loss, metrics, site_data  # noqa: F401
from transformers import AutoModelForSequenceClassification


def build_model():
    base = AutoModelForSequenceClassification.from_pretrained(os.environ["BASE_MODEL"], local_files_only=True)
    return get_peft_model(base, LoraConfig(task_type="SEQ_CLS", r=4, target_modules="all-linear"))
