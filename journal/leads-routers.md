# Leads in routers and controllers

- A fence without former ranges can refuse records that no other router has: confirmed, [bug 976](bugs/976-fence-without-former-ranges.md).
- `misdated/` has no limit, and a failed copy loses the file: confirmed, [bug 977](bugs/977-misdated-directory.md).
