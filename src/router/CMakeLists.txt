add_module(router MODULES base batch capture flow protocol upload)
