"""Four faults, from made-up logs of event codes, for a tiny BERT. Each site sees mostly one fault."""

import torch
from torch.utils.data import DataLoader
from transformers import BertConfig, BertForSequenceClassification

FAULTS, CODES, EVENTS = 4, 64, 16


def build_model():
    sizes = {"hidden_size": 32, "intermediate_size": 64, "num_hidden_layers": 1, "num_attention_heads": 2}
    config = BertConfig(vocab_size=CODES, max_position_embeddings=EVENTS, num_labels=FAULTS, **sizes)
    return BertForSequenceClassification(config)


def loss(model, batch):
    return model(**batch).loss


def metrics(model, data):
    right = [model(**batch).logits.argmax(1) == batch["labels"] for batch in DataLoader(data, 256)]
    return {"accuracy": 100 * torch.cat(right).float().mean().item()}


def rows(count, mix, seed):
    random = torch.Generator().manual_seed(seed)
    faults = torch.multinomial(mix, count, replacement=True, generator=random)
    chances = 1.0 + 5 * (torch.arange(CODES) % FAULTS == faults[:, None])
    logs = torch.multinomial(chances, EVENTS, replacement=True, generator=random)
    return [{"input_ids": log, "labels": fault} for log, fault in zip(logs, faults, strict=True)]


def site_rows(index):
    return rows(2000, 1.0 + 4 * (torch.arange(FAULTS) == index % FAULTS), 1 + index)


def site_data(site):
    return site_rows(site.index)


def heldout():
    return rows(1000, torch.ones(FAULTS), 0)
