#include "common/batch/rank_bitmap.h"

namespace flowstitch {

void RankBitmapBuilder::append_to(std::string& output) const {
  std::vector<uint16_t> ranks(words_.size());
  for (size_t index = 1; index < words_.size(); ++index) {
    ranks[index] = static_cast<uint16_t>(ranks[index - 1] + std::popcount(words_[index - 1]));
  }
  append_values(words_, output);
  append_values(ranks, output);
}

RankBitmap::RankBitmap(ByteCursor& cursor, uint32_t size) {
  const uint32_t word_count = size / 64 + 1;
  words_ = cursor.read_bytes(word_count * sizeof(uint64_t));
  ranks_ = cursor.read_bytes(word_count * sizeof(uint16_t));
  uint32_t rank = 0;
  uint32_t differences = 0;
  for (uint32_t index = 0; index < word_count; ++index) {
    differences |= rank ^ load_value<uint16_t>(ranks_, index);
    rank += std::popcount(get_word(index));
  }
  if (differences != 0) throw CorruptDataError("the ranks of a bitmap do not match its bits");
}

}  // namespace flowstitch
