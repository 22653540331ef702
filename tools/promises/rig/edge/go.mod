module ferry/edge

go 1.26.8
