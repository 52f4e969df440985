#pragma once

#include <array>
#include <cstddef>
#include <optional>

namespace mosaic::vision {

// Linear least squares, by the normal equations.
class LeastSquares {
 public:
  static constexpr size_t kUnknowns = 8;
  // The coefficients of one equation, then its right side.
  using Row = std::array<double, kUnknowns + 1>;

  void add(const Row& equation, double weight = 1) {
    for (size_t i = 0; i < kUnknowns; ++i) {
      if (equation[i] != 0) {
        add_multiple(rows_[i], equation, weight * equation[i]);
      }
    }
  }

  // The matrix is symmetric and positive, so elimination needs no pivoting.
  std::optional<std::array<double, kUnknowns>> solve() {
    for (size_t pivot = 0; pivot < kUnknowns; ++pivot) {
      if (rows_[pivot][pivot] < 1e-12) {
        return std::nullopt;
      }
      for (size_t i = 0; i < kUnknowns; ++i) {
        if (i != pivot) {
          add_multiple(rows_[i], rows_[pivot], -rows_[i][pivot] / rows_[pivot][pivot]);
        }
      }
    }
    std::array<double, kUnknowns> solution{};
    for (size_t i = 0; i < kUnknowns; ++i) {
      solution[i] = rows_[i].back() / rows_[i][i];
    }
    return solution;
  }

 private:
  static void add_multiple(Row& sum, const Row& row, double factor) {
    for (size_t i = 0; i < sum.size(); ++i) {
      sum[i] += factor * row[i];
    }
  }

  std::array<Row, kUnknowns> rows_{};
};

}  // namespace mosaic::vision
