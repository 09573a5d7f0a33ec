# Bug 217: `--ingress` named a transit router

- **Found by** the query tester (a model).
- **How it showed:** With the first two routers of a chain down, the second got the share 1, with a lower limit of 0.976.
- **Cause:** A silent previous hop counted as the start of the path, although the flow could have passed further silent routers.
- **Fix:** Such a flow counts under a null router if the epoch's topology gives the silent hop a silent neighbor. Two silent routers that are not adjacent are still named.
- **Test:** `IngressSharesTest.NameASilentRouterOnlyIfItsNeighborsReported`, which failed without the fix.
- **Cost:** Flows behind two adjacent silent routers have no named ingress.
