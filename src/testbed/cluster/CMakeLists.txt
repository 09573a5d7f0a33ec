add_module(MODULES admin/authority testbed/oracle PACKAGES libzstd)
