# The web page's state and requests

## Problem

A trial in Chromium found that links lost most of the view, that old paths stayed under a new heading
while a request was pending, and that a paused collector was noticed only after 32 s. Selections lived
in three places (the URL, form controls and module variables), and each panel handled its own requests.

## Decisions

- The URL's fragment is the only store of selections. A live view writes its epoch there too, and marks
  itself as live in `history.state`, which a reload keeps and a copied link does not. The cost is that a
  bookmark of the live view is pinned unless its fragment is removed.
- `Panel` distinguishes a new selection, which discards the data and aborts the request, from a new
  revision, which keeps the data, the focus and the scroll position until the response arrives.
- Data requests have no timeout, because a search may take minutes. A separate probe of `/v1/replica`
  every 2 s, with a timeout of 4 s, decides whether the collector answers.
- A search stores the epochs of its first response in the URL. Otherwise the pages of "the last five
  minutes" would not fit together.
- A CSV download is unordered unless the period is final and has at most 100,000 rows, because an ordered
  result ends at that row.

## Measurements

`bench/collector/page_load/run` on suvara-realistic.toml, with a release build, gave these seconds from
navigation until no panel was loading. The 32-core machine also ran other testbeds, at a sampled load
average of 37 to 53. The former page was not measured.

| Epoch | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Coverage | 0.96 | 1.04 | 1.03 | 0.84 | 0.98 | 0.72 |
| Traffic | 0.69 | 1.43 | 0.82 | 0.99 | 1.04 | 1.26 |
| Search without a filter | 0.66 | 2.30 | 6.55 | 8.48 | 1.11 | 0.44 |

The slow searches were not profiled. They wait for the newest epoch's merge and scan at a low priority,
so the machine's load is the likely cause.

## The search and the newest merge

The page opens as soon as an epoch has a report, which is when that epoch's merge begins. A search whose period ends now therefore omits the last epoch
while it is unmerged, and states its shorter period. The benchmark also sends the same search through the API without that option, when the report appears.

In the last three loads of another run, the page's search took 0.41, 0.42 and 0.34 s, and the waiting search 1.63, 1.64 and 0.17 s. The wait
for the merge is thus most of a slow search. The load average was only 35 at the end, and the 8.5 s did not recur even for the waiting search. The
run was stopped before the scenario's end, and the page's figures for its first loads were not kept.

## Wrong guesses

- The first bill table showed a byte coverage of 100% for a period with a router restart. A bill's figure
  omits the unmeasured epochs, so their number now stands beside it.
- A test expected `--retention-days` to delete epochs with old numbers. Retention also measures the time
  since an epoch was written, so the test now starts from the marker that retention leaves.
- Chromium ignored the preference for its download directory. The tests give it a home directory instead.
- The page expected status 404 for every deleted epoch. If the collector's own shard deleted it, the report
  instead has a `no_manifest` gap for each router. The page now compares it with the oldest stored epoch.

## One state for all controls

Most faults of release 0.4.0's page had one form: a control showed one question, and the request asked another.

| Cause | Options | Choice |
|---|---|---|
| The period form submitted only its own fields. | Keep drafts per form, or submit everything | Every submit reads every control. |
| A file lived only in its input element. | `history.state` can hold a `File`, but then a reload behaves unlike a link. | A map from name to file, which refills the input. A named file that is absent is an error. |
| Each request resolved "now" itself. | Parse times in the page, which would repeat the collector's parser | One request resolves the period to epochs, and the others use those. |
| A missing selection fell back to the first row. | | The selection is written into the state, and its absence is stated. |
| The scroll area's edge cut a number. | Wrapping addresses helps at 1,280 pixels only. | Number columns also stick to the right edge. |
