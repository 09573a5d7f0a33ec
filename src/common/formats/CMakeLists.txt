add_module(MODULES common/topology PACKAGES libutf8proc pugixml LIBRARIES csv)
