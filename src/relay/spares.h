#pragma once

#include <cstddef>

// The arithmetic of parity. `harm` is what a frame that falls short costs, counted in symbols.
namespace tidemesh {

// For independent losses: the number that makes `spares + harm * P(fewer than symbols arrive)` least.
size_t cheapest_spares(size_t symbols, double loss, double harm);

// The same for symbols and spares that follow each other down one path, where a loss is followed by another
// with the chance `persistence`. Each spare then removes only 1 - persistence of the risk that is left.
size_t spares_against_runs(size_t symbols, double loss, double persistence, double harm);

}  // namespace tidemesh
