// Trains a list's cell tree: k-means on a sample, then again within each cluster.
#pragma once

#include <vector>

#include "storage/cell_tree.h"

namespace mosaic::storage {

// About how many postings a leaf has when the tree is new.
inline constexpr uint64_t kPostingsPerLeaf = 64;

// How many codes `train_tree` wants from a list of this length.
size_t tree_sample_size(uint64_t list_length);
// The result depends only on the arguments. REQUIRES: the sample has `tree_sample_size` codes.
TreeShape train_tree(std::vector<const vision::Code*> sample, uint64_t list_length, uint64_t seed);

}  // namespace mosaic::storage
