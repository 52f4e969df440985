# Recall as the network grows

Synthetic hard recall@1 fell from 0.93 in a small network to 0.74 at [five million images](large-collections.md). With
900,000 images and 4,124 words, 19% of hard queries brought no hit of their original at all. Three times the effort or 16
candidates recovered 2 or 3 points, and all descriptors 17. So a search now spreads its descriptors over kinds of detail, and
looks again if it finds no copy: 0.779 became 0.959.
