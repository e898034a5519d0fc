import subprocess
import sys

from tests.trainer.sites import free_ports


def test_no_port_is_given_to_two_tests_in_one_process_or_in_two():
    ours = free_ports(400) + free_ports(400)
    program = "from tests.trainer.sites import free_ports; print(*free_ports(400))"
    theirs = [int(port) for port in subprocess.check_output([sys.executable, "-c", program]).split()]
    assert len({*ours, *theirs}) == 1200
