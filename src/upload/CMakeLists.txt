add_module(upload MODULES storage)
