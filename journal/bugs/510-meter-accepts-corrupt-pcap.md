# Bug 510: `meter` accepted impossible record headers

- **Found by** the clients tester (a model).
- **How it showed:** One flipped bit hid 512 of 1,000 packets, and a zeroed page 64, with status 0.
- **Cause:** No field of a record header was validated.
- **Fix:** A header of zeros, and a captured length above both the original length and the snapshot length, are corrupt.
- **Test:** `CaptureFileTest.RefusesImpossiblePcapRecordHeaders`, which failed without the fix.
- **Wrong guess:** Refusing every record of length 0 broke an existing test, which has one with a valid time.
- **Cost:** A capture with such a header is refused.
