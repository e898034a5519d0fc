from skerry.merge.align.visits.gauge import RATED_VISITS, Gauge


def test_downloads_that_share_a_link_show_its_whole_rate():
    gauge = Gauge()
    for place in range(32):
        gauge.note(250_000, began_s=0, ended_s=32 - (31 - place) / 100)
    assert gauge.best_bytes_s == 250_000


def test_a_slow_peer_hides_no_fast_link_and_old_visits_are_forgotten():
    gauge = Gauge()
    gauge.note(1000, began_s=4, ended_s=5)
    gauge.note(1000, began_s=0, ended_s=100)
    assert gauge.best_bytes_s == 1000
    for visit in range(1, RATED_VISITS + 1):
        gauge.begin_visit()
        gauge.note(1000, began_s=100 * visit, ended_s=100 * visit + 10)
    assert gauge.best_bytes_s == 100
