add_module(formats MODULES base topology LIBRARIES csv)
