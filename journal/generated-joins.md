# What do random joins show?
