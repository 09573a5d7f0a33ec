add_module(base PACKAGES spdlog LIBRARIES fmt Threads::Threads)
