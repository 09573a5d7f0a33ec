add_module(MODULES testbed/oracle PACKAGES libzstd)
