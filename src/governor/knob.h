#pragma once
#include <cstdlib>
#define KNOB(name, value) ([] { static const double v = std::getenv("G_" #name) ? std::atof(std::getenv("G_" #name)) : (value); return v; }())
