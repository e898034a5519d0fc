import pytest

from skerry.data import agreement


@pytest.fixture(autouse=True)
def no_reads_of_other_tests():
    agreement.forget()
    yield
    agreement.forget()
