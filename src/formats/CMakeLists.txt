add_module(formats MODULES base topology PACKAGES pugixml LIBRARIES csv)
