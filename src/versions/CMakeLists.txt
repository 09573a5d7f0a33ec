add_module(versions MODULES protocol PACKAGES libzstd)
