import pkgutil
from importlib.util import find_spec

from skerry import workloads


def test_every_workload_is_found_under_the_name_that_fleet_files_use():
    """So no module of `skerry.tasks` may take one of those names."""
    names = [module.name for module in pkgutil.iter_modules(workloads.__path__)]
    assert "turbine" in names
    for name in names:
        assert find_spec(f"skerry.tasks.{name}").origin == find_spec(f"skerry.workloads.{name}").origin
