BIN := .venv/bin
# Many tests run a fleet of processes against the clock, so each worker gets about four cores.
JOBS ?= $(shell echo $$(( ($$(nproc) + 3) / 4 )))
# These only compute, on virtual time or on none, so they take whatever the fleets leave of each core.
SIMULATED := tests/simulator tests/learning tests/whole tests/planning

.PHONY: demo quick test lint install

demo: install
	$(BIN)/skerry demo

quick: install
	OMP_NUM_THREADS=1 $(BIN)/pytest -n $(shell nproc) -m "not slow"

test: lint
	OMP_NUM_THREADS=1 nice -n 19 $(BIN)/pytest -n $(shell nproc) $(SIMULATED) & \
	OMP_NUM_THREADS=1 $(BIN)/pytest -n $(JOBS) $(SIMULATED:%=--ignore=%); status=$$?; wait $$! && exit $$status

lint: install
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/lint-imports
	$(BIN)/mypy

install: .venv/installed

.venv/installed: pyproject.toml constraints.txt
	python3 -m venv .venv
	$(BIN)/pip install --quiet -c constraints.txt -e '.[dev,frameworks]'
	touch $@
