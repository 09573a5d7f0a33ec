# Bug 973: The measured coverage counted a fenced router's saved records as missing

Found by the history check's scenarios `site` and `indexes`, which a model ran. After a fenced edge router had returned, over 40 epochs had an
interval that ended below 1, although no flow was missing. It was never released.

**Cause.** After a refused batch, a router uploads a manifest with its sample but without record fingerprints. Its local and discarded flows
are saved in batches that no fence refuses, but the sample showed them as unrecorded. The first guess was the estimate of
[bug 202](202-silent-routers-inflate-coverage.md). That only enlarges the divisor, so it cannot lower the upper limit.

**Fix.** Such a flow is uncertain: the estimate omits it, and the interval allows for both outcomes. The router's other flows still count as missing
unless another router lists them.

**Test.** `MeasuredCoverage.TheRecordsThatNoFenceRefusesDoNotCountAsMissing` failed before the fix.

**Cost:** The interval of these epochs is wider by the share of those flows.
