// Filters that do nothing. Their cost is the lower bound for any capture through the tc hooks.
__attribute__((section("tc"))) int capture_ethernet_egress(void) { return -1; }
#ifndef ONLY_EGRESS
__attribute__((section("tc"))) int capture_ethernet_ingress(void) { return -1; }
#endif
