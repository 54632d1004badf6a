# How is a key divided that is hot on both sides?
