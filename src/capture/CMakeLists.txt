add_module(capture MODULES base flow)
