add_module(router MODULES base capture flow protocol)
