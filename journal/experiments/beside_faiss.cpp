// Faiss's CPU and recall on the first images of a copy set, by the method of search-cost.md.
// beside_faiss COPY_SET IMAGES LISTS INDEX_FILE [PROBES,NEIGHBOURS,DESCRIPTORS]...
#include <faiss/IndexHNSW.h>
#include <faiss/IndexIVFPQFastScan.h>
#include <faiss/IndexPreTransform.h>
#include <faiss/IndexRefine.h>
#include <faiss/VectorTransform.h>
#include <faiss/index_factory.h>
#include <faiss/index_io.h>
#include <faiss/utils/distances.h>
#include <omp.h>

#include <algorithm>
#include <cmath>
#include <cstdio>
#include <ctime>
#include <fstream>
#include <numeric>
#include <string>
#include <vector>

constexpr int kDimensions = 128;

struct Images {
  std::vector<int> sizes;
  std::vector<int> truth;
  std::vector<std::vector<uint8_t>> descriptors;

  Images(const std::string& path, int most) {
    std::ifstream file(path, std::ios::binary);
    int count = 0;
    file.read(reinterpret_cast<char*>(&count), sizeof count);
    for (std::vector<int>* column : {&sizes, &truth}) {
      column->resize(count);
      file.read(reinterpret_cast<char*>(column->data()), count * sizeof(int));
    }
    for (int image = 0; image < std::min(count, most); ++image) {
      std::vector<uint8_t>& bytes = descriptors.emplace_back(sizes[image] * kDimensions);
      file.read(reinterpret_cast<char*>(bytes.data()), bytes.size());
    }
  }
};

void append_root_sift(const uint8_t* bytes, size_t count, std::vector<float>& out) {
  size_t at = out.size();
  out.resize(at + (count * kDimensions));
  for (; at < out.size(); at += kDimensions, bytes += kDimensions) {
    const float scale = 1.0F / std::max(1, std::accumulate(bytes, bytes + kDimensions, 0));
    for (int i = 0; i < kDimensions; ++i) {
      out[at + i] = std::sqrt(bytes[i] * scale);
    }
  }
}

void build(const Images& images, int lists, const char* path) {
  std::vector<float> sample;
  for (const std::vector<uint8_t>& bytes : images.descriptors) {
    for (size_t at = 0; at < bytes.size(); at += 20 * kDimensions) {
      append_root_sift(&bytes[at], 1, sample);
    }
  }
  const size_t sampled = sample.size() / kDimensions;
  faiss::ProductQuantizer four_bits(kDimensions, 32, 4);
  faiss::OPQMatrix rotation(kDimensions, 32);
  rotation.pq = &four_bits;
  rotation.niter = 20;
  rotation.train(sampled, sample.data());
  faiss::IndexHNSWSQ assigner(kDimensions, faiss::ScalarQuantizer::QT_fp16, 16);
  faiss::IndexIVFPQFastScan inverted(&assigner, kDimensions, lists, 32, 4);
  inverted.quantizer_trains_alone = 2;
  faiss::IndexPreTransform index(&rotation, &inverted);
  index.train(sampled, sample.data());

  std::vector<float> batch;
  std::vector<faiss::idx_t> owners;
  for (size_t image = 0; image < images.descriptors.size(); ++image) {
    append_root_sift(images.descriptors[image].data(), images.sizes[image], batch);
    owners.insert(owners.end(), images.sizes[image], image);
    if (image % 1000 == 999 || image + 1 == images.descriptors.size()) {
      index.add_with_ids(owners.size(), batch.data(), owners.data());
      batch.clear();
      owners.clear();
    }
  }

  std::vector<float> centres(lists * kDimensions);
  assigner.reconstruct_n(0, lists, centres.data());
  const std::string coarse = "IVF" + std::to_string(static_cast<int>(std::sqrt(lists))) + ",PQ32x4fs,RFlat";
  inverted.quantizer = faiss::index_factory(kDimensions, coarse.c_str());
  inverted.quantizer->train(lists, centres.data());
  inverted.quantizer->add(lists, centres.data());
  faiss::write_index(&index, path);
}

int best_image(const faiss::Index& index, const Images& images, const std::vector<uint8_t>& query, int k, int most) {
  const size_t count = std::min<size_t>(most, query.size() / kDimensions);
  std::vector<float> vectors;
  append_root_sift(query.data(), count, vectors);
  std::vector<float> distances(count * k);
  std::vector<faiss::idx_t> owners(count * k);
  index.search(count, vectors.data(), k, distances.data(), owners.data());
  static std::vector<float> votes(images.descriptors.size());
  for (size_t first = 0; first < owners.size(); first += k) {
    const float last = distances[first + k - 1];
    for (size_t hit = first; hit < first + k && owners[first + k - 1] >= 0 && last > 0; ++hit) {
      if (std::find(&owners[first], &owners[hit], owners[hit]) == &owners[hit]) {
        votes[owners[hit]] += (last - distances[hit]) / last;
      }
    }
  }
  std::pair<float, int> best{0, -1};
  for (const faiss::idx_t owner : owners) {
    if (owner >= 0) {
      best = std::max(best, {votes[owner] / std::sqrt(images.sizes[owner]), owner});
      votes[owner] = 0;
    }
  }
  return best.second;
}

int main(int argc, char** argv) {
  const std::string folder = argv[1];
  const Images images(folder + "/collection", std::stoi(argv[2]));
  if (!std::ifstream(argv[4])) {
    build(images, std::stoi(argv[3]), argv[4]);
  }
  omp_set_num_threads(1);
  faiss::distance_compute_blas_threshold = 1024;
  auto* index = dynamic_cast<faiss::IndexPreTransform*>(faiss::read_index(argv[4]));
  auto* inverted = dynamic_cast<faiss::IndexIVFFastScan*>(index->index);
  auto* refined = dynamic_cast<faiss::IndexRefine*>(inverted->quantizer);
  auto* coarse = dynamic_cast<faiss::IndexIVFFastScan*>(refined->base_index);
  inverted->implem = coarse->implem = 10;
  refined->k_factor = 4;
  coarse->nprobe = 4;

  const Images edits[] = {{folder + "/easy", INT32_MAX}, {folder + "/hard", INT32_MAX}};
  for (int setting = 5; setting < argc; ++setting) {
    int k = 0;
    int most = 0;
    std::sscanf(argv[setting], "%zu,%d,%d", &inverted->nprobe, &k, &most);
    std::printf("%s", argv[setting]);
    const std::clock_t began = std::clock();
    for (const Images& queries : edits) {
      double found = 0;
      for (size_t query = 0; query < queries.descriptors.size(); ++query) {
        found += best_image(*index, images, queries.descriptors[query], k, most) == queries.truth[query];
      }
      std::printf(" %.4f", found / queries.descriptors.size());
    }
    std::printf(" cpu_ms %.3f\n",
                1e3 * (std::clock() - began) / CLOCKS_PER_SEC / (edits[0].sizes.size() + edits[1].sizes.size()));
  }
}
