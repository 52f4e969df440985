# What a partition costs
