#include "router/memory/zeroed_array.h"
