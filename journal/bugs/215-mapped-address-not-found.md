# Bug 215: IPv4-mapped addresses were searched as IPv4 only

- **Found by** the query tester (a model).
- **How it showed:** The address in an IPv6 row found another host, and the bogon entry `::ffff:0:0/96` matched every IPv4 flow.
- **Cause:** The parser converted such addresses to IPv4, whereas stored flows keep them as IPv6.
- **Fix:** The parser keeps them as IPv6. Lists, AS tables and the dotted form in options add the IPv4 host as a second range, except for the whole /96.
- **Test:** `AddressSearchTest.AddressOfARowFindsOnlyThatHost` and `MappedAddressOfALogAlsoFindsTheIpv4Host`, which failed without the fix.
- **Rejected:** Matching both families for every single address is simpler, but an analyst who pastes the address of a row would get an unrelated host too.
- **Changed tests:** Three mapped cases of `AddressListTest` asserted the conversion in the parser. They moved to the second test above, which checks the rows that are found.
- **Cost:** A mapped entry takes two ranges, and `::ffff:0:0/96` no longer matches IPv4.
