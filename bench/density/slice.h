#pragma once

#include "bench/density/full_lists.h"

namespace mosaic::bench {

// Writes the vocabulary as `seed.words`, and a copy set that fills only the samples' words, each to its length.
// Its images are made up of lookalikes, and its edits move some of those as the probes were moved.
// So its recall compares programs, and is not that of any real search.
void write_slice(const Setting& setting, std::span<const WordSample> samples, std::span<const size_t> lengths,
                 std::span<const Probe> probes, const std::filesystem::path& folder);

}  // namespace mosaic::bench
