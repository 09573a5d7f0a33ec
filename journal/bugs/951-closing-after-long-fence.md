# Bug 951: closing stayed refused after a long fence had ended

- **Found by** the billing fixes' tester (a model).
- **How it showed:** After an outage of about 130 epochs, closing was refused for 16 epochs after the return, against 4 after a short one. It was a regression of the fix for bug 302, and was never released.
- **Cause:** The router's upload watermark was read only at sparse epochs.
- **Fix:** Its newest manifests are read too.
- **Test:** `AcceptsAFencedRouterRightAfterItsReturnFromALongOutage`. It failed with the sparse search restored.

**Cost:** Closing reads the newest epochs back to the router's last watermark.
