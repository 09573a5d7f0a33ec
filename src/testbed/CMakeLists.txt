add_module(testbed MODULES base)
