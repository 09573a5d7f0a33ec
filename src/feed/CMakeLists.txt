add_module(feed MODULES base formats protocol topology)
