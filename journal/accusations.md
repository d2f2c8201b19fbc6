# A router's death as one piece of news
