# Bug 1484: flows over a new link are lost if its version arrives after the epoch's end

- **How it shows:** An `unassigned` gap on the link's paths. A version was sent 0.3 s after the link came up in a ring of ten routers, and at a load of 300 its delivery took up to a second more. That is 0.5% to 2% of a 60 s epoch.
- **Cause:** The link's ends hold its contexts as standby, but only a version can grant those, and a closed epoch has discarded them.
- **Not tried:** A router could export the standby entries of contexts that no version names, but both ends would, beside the path's other owners, which breaks the promise of one record per version. Keeping the closed epoch's table until a version arrives would delay its upload.
- **Avoid it** by bringing the link up with a high metric first. A level plan then covers it before it has traffic.
- **Test:** `NewContextTest.AVersionGrantsItJustAfterTheEpochEnds` is expected to fail.
