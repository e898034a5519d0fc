BIN := .venv/bin
PYTEST := OMP_NUM_THREADS=1 $(BIN)/pytest
# Many tests run a fleet of processes against the clock, so each worker gets about four cores.
JOBS ?= $(shell echo $$(( ($$(nproc) + 3) / 4 )))
# These only compute, on virtual time or on none, so they take whatever the fleets leave of each core.
SIMULATED := tests/simulator tests/learning tests/passes tests/merge/whole tests/planning

.PHONY: demo quick test test-simulated test-fleets test-others lint install

demo: install
	$(BIN)/skerry demo

quick: install
	$(PYTEST) -n $(shell nproc) -m "not slow"

test: lint
	$(MAKE) --jobs 3 --keep-going test-simulated test-fleets test-others

test-simulated:
	OMP_NUM_THREADS=1 nice -n 19 $(BIN)/pytest -n $(shell nproc) $(SIMULATED)

test-fleets:
	$(PYTEST) -n $(JOBS) $(SIMULATED:%=--ignore=%) -m slow

test-others:
	$(PYTEST) -n $(shell echo $$(( ($(JOBS) + 1) / 2 ))) $(SIMULATED:%=--ignore=%) -m "not slow"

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
