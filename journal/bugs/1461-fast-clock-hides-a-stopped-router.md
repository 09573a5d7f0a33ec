# 1461: the live view does not name a stopped router whose clock is ahead

Open. `SimulationTest.LiveViewNamesAStoppedRouterWhoseClockIsAhead` is expected to fail; it runs `simulate 147021 1 live-view`.

A router's clock is about 0.3 s ahead, against a bound of 20 ms, when it stops. By the log, it has then already reported the window in which the true time finds it down. The view has 9 of that window's 20 packets,
which is still a lower bound, and does not name the router. It was the only such failure in about 5,400 new seeds.

No fix was tried. A collector could treat a report as partial if it arrives before its window has ended by the collector's own time.
